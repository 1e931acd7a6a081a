# `status` showed a healthy cluster while full log disks refused every write

**Found by.** An independent test on real processes. 0.5.0 has it too.

**How it showed.** Other files left two log disks with under two reserves. Every write got 503, which named no node. `status` had all nodes up and in sync, and no problem.

**Cause.** The list of problems knew only topics that commit nothing. A topic that is low on room still commits checkpoints and serves reads, and only admits no writes.

**Fix.** 879481f9. Log nodes already tell the controller that they are low on disk, for the placing of replicas. A topic with no quorum of replicas that are up and have room is now a blocking problem, which names the nodes. As in the log's own rule, a node that is down counts as one of the two. Such a topic is no longer also listed as one that a further failure could stop. One full disk stops nothing, and is not listed.

**Not taken.** A field for room in each replica's report, as the finder proposed. The node's flag says the same. Log nodes of 0.5.0 do not send it, so their disks are not reported. It is also set by a disk that has stalled, so the text names both causes.

**Test.** `FullDisksStatusTest`, in the simulator. Both cases fail without the fix. It also checks that a healthy cluster, and one with a single full disk, list nothing.

**Cost.** None. No message or format changes.
