# A forced recovery destroyed what a storage node had flushed to its disk

Found by an independent test of the runbook.

**How it showed.** Uploads failed for a while, one log node was out of reach, and then the other two lost their disks. The storage node had 60 of 61 acknowledged writes in spilled files and its buffer. The runbook said to stop it and empty its directory, and one write was left.

**Cause.** Since 0.9.0 a flush ends in a local file, and only a checkpoint in the log lets the next manifest follow. With the log gone, a leader stored one manifest, waited for its commit for good, and uploaded at most 16 more files.

**Fix.** A storage node that gets SIGTERM asks the log about each region with unflushed writes. If a topic is silent for 3 s, `LastManifests` has those regions flush and upload everything that they have applied, under manifests that the log is never asked to name. A forced recovery and a restore already go on from the newest manifest, committed or not. Uploads also no longer wait behind a commit whose topic has no leader. The runbook's first step says to use SIGTERM, while the store works.

| Option | Verdict |
| --- | --- |
| Export a stopped node's spilled files, for an import | Not built. It misses the buffers and the files in the heap. The files are not synced, a restart deletes them, a merged one has a later number than newer ones, and a follower's look the same as a leader's |
| Store manifests ahead of the commit whenever the log is slow | Not built. Each would have to be reconciled with a commit that arrives after all, on the path of every flush |
| **Do so only on the way out** | Chosen. The commit's answer is then ignored, and nothing is deleted |

**Cost.** A storage node that is stopped after its log takes 3 s and a flush longer, and up to its 30 s if the store is away too. Those files are swept if the log returns.

**Left.** A storage node that is killed or restarted while its log is lost still loses these writes, as it loses its buffer: that is a third lost copy. A write that the log acknowledged in its last second may not have reached the leader's buffer.

**Tests.** `LastManifestsTest`. The script now follows the runbook's new first step, and wants all 61 writes where it wanted 50.

An independent check found the adapted script stricter. It sent SIGTERM 14 times in outages of the log of 3 to 7 s, beside deletes, splits and backups, and 7 times of those with 0.9.0 as the heir. No point was lost, no purge left any, and a forced recovery from empty disks kept all. It found [a missing line](stop_hides_that_writes_are_saved.md). By the code, that line also passes over a region whose split is past its seal, which was not run.

An independent check found `ShuffledWritesTest` as strict as before. Its upgrade now starts on 0.9.0, which refuses a replica label without `--replica-interval`.
