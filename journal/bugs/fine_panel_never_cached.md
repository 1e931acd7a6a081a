# A panel with few points in each step was never cached

Found by an independent check of a record against the promises. 0.7.0 has it too.

**How it shows.** Ten refreshes of a sum of two series, with one point in each step, computed 2,000 steps, of which 209 were new. Every answer was right. Q2 promises that only new steps are computed.

**Cause.** A result is kept only if it takes at most 4 bytes for each point that was read, since a larger one costs more to keep than to compute again.

**Fix** (5b7f636b). A node remembers the hashes of 4,096 recent shapes, and keeps a result of any size if it has a value and its shape was asked for before. The ten refreshes now compute 409 steps.
Empty results, which [once filled the cache](../result-cache.md#tidewires-day-and-what-is-worth-keeping), and queries that are asked once still go by the old rule. A full cache with many fine panels was not measured.

**Test.** The script of this name.
