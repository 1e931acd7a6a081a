# Suspected faults

These were found by reading, in the simulator or in a few runs, and have no script. The [bug notes](bugs/README.md) have each fix's leftovers too.

- On 150 nodes with four cores stolen, two of three cold starts [failed one node's regions over](collapse.md#at-the-full-shape). The logs were not kept, so it may be a crash or a false verdict.
- When `--spill` or its disk is full, the 503 blames the region's share of memory, and `/admin/problems` names neither the store nor the disk.
- A node that restarts keeps its old spilled files until it first uses or sweeps its cache.
- A hot region whose every upload takes over a second may not be split until `--spill` is full.
- With `--small`, a gateway's budgets add up to more than its heap. No test has filled it.
- Indexes that a scan holds after eviction, and frozen buffers' label indexes are charged to no budget. Nor is a merge's list of the series in which an HA pair and a sender without the label overwrote each other. With millions of those in one region, a delete by replica takes minutes.
- If a second log node fails within seconds of a zone's loss, writes wait nearly 4 s, after which a gateway may refuse them.
- An export fails if slow reads on its storage node together hold more flushed data than `--write-buffer`.
- A log with 150 clients and little CPU to spare [has not caught up](overloaded-log.md#on-real-processes-it-is-only-better) after a stall, under a load that never slowed down. In [a whole cluster](collapse.md#suspects-that-were-cleared) it does.
- An export from a follower that lags by more than `--deletion-delay` breaks off if it meets a deleted file in the middle of a region.
- In the simulator, a dozen regions that begin to fail their flushes at once, on a store that takes 2 s a call, have [held up a healthy one's](bugs/small_flushes_keep_busy_region_waiting.md) for 56 s.
- The first look-ups of names after thousands of erasures hold up other reads for [about a second](neighbours-warm.md#every-run).
- [In the simulator](stricter-checks.md#what-they-found), moves delay the verdict on a cut link, and a small log tail hides a slow disk.
  In about 1 run of 400 on a slow store, none of a flood is stored for 20 s. A region that is [held by mistake](bugs/innocent_region_held_for_twenty_seconds.md), beside one that kills its leaders, can be unreadable for 20 s.
- A region that stalls its leaders only later than 5 s after its replay is not held. A harmless one can be held if two storage nodes die often.
- A forced recovery may keep an entry that was never committed, if every entry that replaced it is lost.
- With slow log disks, `NewTopicTest` has once seen topic 0 reported as short of replicas during a split.
- Thirty minutes into a crowded run of the fault suite, exports [took 11 to 29 s](promise-check-of-0.9.0.md) while a node's link lost packets. Two short runs did not show it.
- By reading: a slow storage node keeps its regions when only the active controller lacks the store. While rules fill a node's places for scans, one long panel holds up the other panels.
- `restore` says "never purged" of a delete that the routine purge took, and "erased" of one that `--keep-deletes` kept.
