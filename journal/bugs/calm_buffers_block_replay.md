# Calm buffers kept a replay from its room

Found by an independent test of storage nodes' memory, in two forms: this one, and [the stuck region's own](stuck_region_unreadable_beside_calm_buffers.md).

**How it showed.** The store refused two regions' files, and both failed over to one node. Ordinary writes to its other regions took it to 110% of its buffer. A healthy region then failed over to it, and could not be read until an operator flushed.

**Cause.** Live buffers were flushed by their distance to the level at which credit ends, which a loan raises to 130%. Replays stop at 108% or sooner. In between, nothing was flushed and nothing was replayed.

**Fix.** While some region alone fails to flush, and a failover's replay waits at a level that flushing the others can reach, live buffers are measured against that level.

**Not chosen.** Always using the lower level would cut more small files in any large failover, on a store that is already behind. Using it where it cannot be reached would flush each write for as long as the fault lasts.

**Test.** `FloodNeighboursTest.calmBuffersAreFlushedForTheReplayOfARegionThatCannotFlush`, which fails without the fix. Its first two forms did not reach the bug: with a few large buffers, the one that is flushed to try the store made room by itself.

**Cost.** Some smaller files while such a replay waits, and at first [a storm of them](flush_storm_starves_replay.md). Uploads that hang and do not fail are [not seen as failing](hung_uploads_stop_shuffled_writes.md).
