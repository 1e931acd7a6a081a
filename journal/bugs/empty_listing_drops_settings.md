# A listing that a replacement overtakes loses the settings

**Found by** an independent test of splits and backups, in which MinIO with slowed opens showed no object in one of about 4,900 listings of a folder whose only object was being replaced.

**How it showed.** On real processes, behind a proxy that read a listing's names, let a change of the lookback finish, and left out the names that were gone.
The backup exited 0 and passed `--verify`. Its restore had no retention, and showed an expired point. Slowing MinIO's own opens under 53 backups had not shown it.

**Cause.** A change stores the next version and deletes the one before. A listing is no snapshot, and `SettingsStore` took an empty one for a cluster with no settings.
a2cadf26 had mended only the listings of a directory store.

**Fix.** d31b9c08: there are no settings only if four listings in a row are empty. It needs nothing of writers, so it works beside 0.5.0.

**Test.** `OvertakenListingTest`. The run on real processes now holds, as it did before without the change of the lookback.

**Cost.** Three more listings for each read of a store that has no settings, as before its first controller starts.

**The same mistake elsewhere.** [`backup --keep`](empty_listing_prunes_other_backup.md) had it. The rest were only read:

| Keys | What a missed pair does |
| --- | --- |
| Format levels, claims | They are never deleted |
| Log members | Milestones stay, and a second listing checks the first |
| Incarnations | Sixteen stay |
| A node's levels | A raise lists again after its proposal. A start that this listing misses sees the proposal |
| Manifests | A replaced one stays for `--deletion-delay`, unless a purge hastens it, and the controller keeps two. An empty listing of a region is repeated, and a backup checks against its census and the log |
| Holds | A file may go early, and the backup tries again or fails |

**Closed later.** Four listings in a row, each overtaken, still read as no settings. The lasting mark already existed: a store with a spec at format level 3 always has settings, so there an empty result is
now an error. A raise of a stopped cluster first writes settings if it has none. `OvertakenListingTest` has the case, which failed before.

**Left.** A listing that misses the latest version also shows a slow writer's put of a deleted number as the latest. That needs two writers, and was not reproduced.
