# Small flushes kept a busy region waiting

Found by an independent test of the fix for [refused_regions_delay_rested_flush](refused_regions_delay_rested_flush.md), 491b8fdf, which did not cause it.

**How it showed.** The store took 4 s to refuse each file of seven small regions. Twenty quiet ones flushed a few points every 10 s. A healthy region that took 250 KB/s began no upload for 45 to 54 s, and its writes got 503.

**Cause.** A region that had not failed went first only in an outage, and each small success ended the run of failures that makes one. Retries and small flushes held all four slots.
They barely moved the queue's clock, so it did not reach the busy region's charge for its last flush.

**Fix.** 566cb91c replaces the rule of 491b8fdf. Retries get the last slot only if no other region can use it. An outage has one slot, so regions that have not failed still go first in it, now in the order of their charges.

The same case now has no 503, and an upload every 5 to 11 s. The rested region's case has no 503 either. [The storm's](flush_storm_starves_replay.md) cuts 16 files, and is readable 1.1 s after the store heals.

**Not taken.** The finder's sketch kept both rules. Putting healthy regions first at all times would let endless small flushes starve a refused one again.

**Test.** In the storage node's `FloodNeighboursTest`, `aBusyRegionKeepsFlushingWhileSmallFlushesSucceedBetweenSlowFailures` fails without the fix.

**Cost.** Retries have three slots of the four while others wait.

**Left.** A healthy region still waits for the attempts under way, and for first attempts of regions that are charged less. In `regionsThatFailSlowlyLeaveTheOthersTheirTurns`, twelve regions begin to fail at once
on a store that takes 2 s a call, and a healthy one's first flush takes 56 s, its second 14 s. By reading, small flushes that by themselves keep the last slot busy can still delay a large one beside slow retries.
