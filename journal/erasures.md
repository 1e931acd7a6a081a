# Many erasures, and what a purge reaches

## The limit of 256

600 single erasures got 344 refusals. Raising the limit alone would have been quadratic in three places: the settings listed every
unpurged delete, each change sent that list to every node, and each manifest repeated all of its region's tombstones.

**Settings.** Once every region has applied a delete, only the listing reads its selectors. So the list keeps the latest 100, a small
record counts the rest for the limit and the hourly purge, and deletes that arrive together share one version. 0.4.0 reads that list as it is.

**Manifests.** Only the last option was built.

| Option | Against it |
| --- | --- |
| Tombstones in objects of their own, which manifests name | A new format, known to the janitor, splits and backups. Every region would still hold all 10,000 in memory |
| Leave out a tombstone that matches nothing in the region | A search of every file's index for each delete, where a purge shares one among many |
| Start the cluster's purge sooner | One small region's backlog would rewrite every large region's files |
| **A region purges by itself when its tombstones outnumber its files, and 256** | A burst is rewritten in several passes, not in one |

Tombstones then about double a manifest at most, beyond those that arrive during a pass. A pass keeps the id with which it began. If it took in
each new tombstone, it would go back to the first file each time and never end.

Bytes put in the store for each delete, from `skerry_store_written_bytes_total`. One run each, with 20,000 series in 12 regions on 3 storage nodes,
and no partition label, so that every delete reached every region. The two runs had different numbers of senders, so compare along the rows.

| | First fifth | Second | Third | Fourth | Last |
| --- | --: | --: | --: | --: | --: |
| 0.4.0, 600 deletes, 120 at a time: controller | 4,644 | 13,618 | 104 of 120 refused | All refused | All refused |
| Storage nodes | 16,952 | 23,937 | | | |
| Now, 10,000 deletes, 50 at a time: controller | 3,548 | 3,843 | 3,756 | 3,815 | 3,920 |
| Storage nodes, with their rewrites | 11,272 | 12,513 | 10,662 | 11,073 | 11,336 |

The 10,000 took 77 s and their purge 10 s, on four cores that also ran the simulator. Deletes that cannot be applied, because a region has no leader, still
all stay in the settings.

## The log's disks

A delete's flush puts its entries below a checkpoint, but a quiet log never closes its segment, and a busy one reuses old files, which
end in their old bytes. Deleting by age would have needed no message, but `purged` would then be a guess. So the controller asks, and a log node
closes its segment, stops reusing earlier ones, and answers when they are all deleted. That takes a flush of every region in them. An operator's purge asks for those
at once. The hourly one waits half an hour, in which regions flush anyway, so that 12,000 do not flush together.

A node that is down holds the state at `purging`. The first plan was to list such nodes and call the delete purged, but the label is on their disks.

## A follower that lags

A node wiped its cache once none of its regions had a tombstone of the purge. But a follower from before the delete has none either, so it kept the replaced files and said that it was done.
Waiting until its manifest has the delete would wait for ever in a region that the delete did not reach, and dropping all of a follower's files would empty its cache every hour. For such
a region the node now lists the store, and keeps only the files that are still there (cc930fc3).

## How long it takes

The stated 1 h 40 min was the sum of three timers. These runs searched every file of the store and of each node for the label, which before the purge was in three journals, the caches, data files,
manifests and the settings. The real cluster had 24 regions with a follower each, on a directory store and four busy cores, with the default timers.

| | Until `purged` | The label is then in |
| --- | --- | --- |
| `--purge` on real processes, 1M points, three runs | 2.2 to 2.4 s, with the command's start | No file |
| Unhurried on real processes, one run | 95.7 min, against the stated 100 | Not recorded |
| Unhurried in the simulator, with no region flushing by itself (`PurgeTimeTest`) | 1 h 36 min | No file |

The first such search found it in one more place: the controller's output, which named a removed retention rule. The test had passed over `.log` files. Rules are now printed with the audit's digests.

## The steps of a purge in 0.7.0

| Step | Begins | Ends |
| --- | --- | --- |
| Files that hold deleted points are rewritten, which for one device is about one file of each month. If a retention rule was removed within the grace, that includes the points that were past their grace under it | Within an hour of the delete | `--deletion-delay` after the rewrite, when a listing shows the old objects gone |
| The settings drop the selectors, those of removed retention rules, and their own old versions | Then | At once |
| Storage nodes drop cached copies, and log nodes delete every file from before | Then, and on a log node once it has all that was committed by then | Within about 30 minutes, after which regions are made to flush |
| Regions delete what their former leaders have stored since, and a directory store loses its broken uploads | When every node has answered, which it does once those uploads have ended | At once, or `--deletion-delay` after a find |
| On a versioned bucket, the old versions from before are waited for | Then | When your lifecycle rule or you have removed them. It looks once an hour |

A purge that is under way finishes first, and those asked for meanwhile share the next. It gets every other rewrite of a region, however
short of memory the node is. Without `--purge`, a read can hold a replaced file for 12 deletion delays, and a backup until it has copied the region.

## Versioned buckets

Skerry could delete old versions itself, but whoever turns versioning on wants exactly that protection from it. So it waits. It cannot wait for no old versions at
all, since every flush makes one. Nor can it go by a version's own date, since a clean file from years ago may be replaced tomorrow. It notes the time of the latest delete marker,
by the bucket's clock, and is done when every remaining version was deleted after that.

With MinIO, one label in 50 series, and a search of every file afterwards:

| | 0.4.0 | Now |
| --- | --- | --- |
| Plain bucket | `purged`; on 3 log disks | `purged`; nowhere |
| One log node paused | `purged`; on 3 log disks | 503 naming the node, which alone has it; `purged` and nowhere 8 s after it woke |
| Versioned bucket | `purged`; on 3 log disks and in 22 of MinIO's files | 409 and `purging`; `purged` and nowhere once the old versions were removed |

## The audit

A restore must apply later erasures, so the record has to select series without naming them. Encrypting it with a key in the same store hides nothing, and there is
nowhere else to keep a key. A line has salted digests of the values that its selectors list, and a restore finds the values again among those in the backup. A pattern
has no such digest, and stays in clear.

A line is written into the settings in the same version as its delete, and moved to an object later. An object written first could name a delete that never
happened, which a restore would then apply. One written afterwards would lose who asked, if the controller died between.

## The rules in 0.9.0

These add to [the manual](../docs/removing.md).

A purge begins within an hour of its delete, and goes on even if `--purge` has given up. An upload that lands over 15 minutes late stays until its region's next sweep.

On S3 a purge waits for an upload that the store may yet apply. That lasts 15 minutes from an upload that got no answer, from the restart of a storage node that crashed, or from the stop of one that is forgotten.

A removed rule that made rollups keeps digests of its values, as [the audit](../docs/removing.md#the-audit) does.

A gateway sends one listing of the audit at a time. Metric names stay in clear there, and so do a regular expression's operators.
