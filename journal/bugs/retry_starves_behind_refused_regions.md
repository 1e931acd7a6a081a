# A retry starved behind refused regions

Found by an independent test of the fix for [small_flushes_keep_busy_region_waiting](small_flushes_keep_busy_region_waiting.md), 566cb91c, which caused it.

**How it showed.** The store took 2 s to refuse each file of eight small regions with three frozen buffers each. A busy region flushed about every 4 s. A healthy region's first upload got one 403.
It was not tried again in the 43 s that followed, and its writes got 503.

**Cause.** Since 566cb91c a region that has not failed takes the last slot whatever its charge, which moves the queue's clock past every waiting retry. The retries then tie, and the first in the queue wins.
A region with one frozen buffer leaves the queue while it flushes, and rejoins at the tail. One with several never left, so the same ones won after each jump of the clock.

**Fix.** 6a7029f0, which the finder proposed, moves a region to the queue's tail when it fails. Retries that tie now go in the order of their failures.

The same case now has no 503, and the retry begins after 4 s.

**Test.** In the storage node's `FloodNeighboursTest`, `aRegionThatFailedOnceGetsItsTurnAmongRefusedOnesWithSeveralBuffers` fails without the fix.

**Cost.** One more pass over the queue for each failure. Not measured.

**Left.** A retry still waits for one attempt of each refused region ahead of it, so the wait grows with their number and with the time that the store takes to refuse. For a region with a backlog that is [worse than before](each_retry_waits_a_round.md).
