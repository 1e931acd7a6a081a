Superseded: it no longer arises, since [no node runs beside 0.5.0](../old-releases.md).

# Open: `retention_lengthened_before_finalize_shows_gaps`

It was admitted, and shown on real processes by an independent test. **A fix was tried, and hid acknowledged points.** Its script shows it.

**How it shows.** Retention is lengthened past its grace before `upgrade --finalize`. A sum over the expired hour gives 100 for 200, with a warning, and still does after the finalize.

**Cause.** A [lapse](known_longer_retention_shows_gaps.md#the-fix) needs format level 3. It hides points in every file whose name lacks its number, and until the finalize 0.5.0 may come back and write such files.

**Attempt.** The lapse was recorded at level 2 as well, in a setting that 0.5.0 carries along unread. On real processes the leftovers were then hidden. But after a rollback, a backfill of that hour, and a second upgrade,
the sum was empty: 100 acknowledged points were hidden for good. By reading, 0.5.0 would also never delete a file that has a number in its name, so a purge would miss it.

These were thought through, and not built:

| Way | Why not |
| --- | --- |
| Record the lapse at the finalize | It hides what was backfilled in between |
| Delete the leftovers | That was [the first attempt](waiting_delete_takes_backfill.md), and took a backfill |
| Drop nothing until the finalize | 0.5.0 has been dropping until the upgrade |
| Refuse the change until the finalize | Points that the operator wants to keep would go on expiring |
| Record each region's epoch, and apply the lapse only to earlier epochs' files and to those that 0.6.0 has marked | A file's number would depend on the settings and on its neighbours, since 0.5.0 merges across lapses. Merges, splits, backups and restores all go by the name alone, and any slip hides a backfill |
| Void the lapse once a node of 0.5.0 has started | Every open of a region, and every backup, would have to ask. A backup that 0.5.0 restores has the lapse and no record of the start |

The last two may be possible. They are large, and they risk hiding points that are within their retention, to spare a short sum that has a warning. Finalizing first avoids it.
