Superseded: it no longer arises, since [no node runs beside 0.5.0](../old-releases.md).

# Open: `retention_lengthened_before_upgrade_looks_whole`

Found by an independent test. **No later release can fix it.** Its script shows it.

**How it shows.** Retention is lengthened past its grace under 0.5.0. After the upgrade and its finalize, a sum over the expired hour gives 100 for 200, with no warning.

**Cause.** 0.5.0 keeps no record of a former period once it is lengthened, and deletes the settings' old versions.

**Why no fix is possible.** Two clusters of 0.5.0 were run. Each flushed one file of old points, and then the same second file, with 100 points from two hours ago. Each dropped the first file, and was then set to `forever`.

| | The first file's points | Period | The true sum for that hour |
| --- | --- | --- | --- |
| One | Two hours old | 1h | 200, of which 100 are left |
| The other | 40 days old | 30d | 100 |

Both were left with one data file, of the same name and bytes, and with the same retention setting, byte for byte. The settings differed in the cluster's random claim, and in a version number that counts the clock's steps.
So whatever hides that hour in the one hides points in the other that never expired. A warning would have to cover all the time before the upgrade, in every cluster that ever had a period.

An operator who knows the former cutoff can delete what is before it, or restore that time from an earlier backup.
