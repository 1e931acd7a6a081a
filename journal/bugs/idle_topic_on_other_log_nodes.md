# An idle topic on other log nodes went on from old disks

**Found by.** Suspected in [an earlier fix](known_idle_topic_serves_from_old_disks.md), and then shown on real processes by an independent test.

**How it showed.** Six log nodes started on old directories. The busy topic stopped. An idle one, on the other three nodes, took a write. When the operator put back the latest directories of all six, that topic was blocked until it was forced, which gives up the write.

**Cause.** The idle topic's log is the same on both disks. Only the busy topic showed the mistake, and no node had both.

**Fix.** After all its voters have started, a topic's first leader asks the other topics' nodes how they stand. It logs nothing while one is rolled back. It goes on after 5 s without word of a topic, and at once beside one whose disks are empty or damaged.
So a dead group of three does not stop the others, which was the earlier objection.

**Test.** `OtherTopicsTest`.

**Cost.** A healthy topic whose voters all restart waits while another is rolled back, until that is mended or forced. If another topic's nodes are down or run 0.7.0, such a start takes 5 s longer.

**Not chosen.** Noting each term in the store would expose the copy of a stopped node. But to the idle topic that run is the same as a start on a live snapshot followed by the latest disks, [which must serve](idle_topic_blocked_without_a_write.md).

**What is left** (`idle_topic_starts_first`). If the busy topic's nodes stay down, the idle one sees only a dead group, and must serve. To swap all three of its disks afterwards removes every copy of what it took. That is noticed, and the writes can be exported. No fix exists within P8.
