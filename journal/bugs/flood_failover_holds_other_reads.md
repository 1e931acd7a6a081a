# After a failover, calm regions' reads waited for a flood's flushes

Found by an independent test, on real processes. `FloodTest` had the same causes: it failed on a few seeds in fifty, and its link had been raised from 128 to 320 KiB/s to make it pass.

**How it showed.** Two nodes each had a flooded region on a slow store, and one died. Reads of its calm regions had no answer in 35 s. In the simulator at 128 KiB/s, light clients waited or were refused in 11 seeds of 16.

| Cause | Fix (a90baf2a) |
| --- | --- |
| Replay stopped at 78%, and the survivor's own flood held 44% | Entries from other nodes borrow up to 40% of the budget from the readers' allowance, and the upper levels rise by that. The heap's bound is the same |
| A move's target stopped at 60%, and declined | It goes on to 98% |
| A slowed region was closed at 78% while its flushes were on their way | It closes at 95% unless they fail, and what it holds over its share takes up to 10% less of the others' credit |
| A flood doubled its buffer in the 50 ms for which gateways are told that numbers will end, so the first flush took twice as long | A buffer that overshoots is frozen at once |
| A manifest queued behind the region's next file | After an upload of over a second, the next waits for the manifest |
| A light writer was taken for heavy once the region had grown by an eighth | A quarter, since there is now room for that |
| The flood's age was forgotten at the next leader, so it waited 4 s again and not 2 | The gateway keeps it |

**Tests.** The storage node's `FloodNeighboursTest` fails without the fix. `FloodTest` has its cases at 128 KiB/s again, with the same limits. It passed 200 other seeds at each rate.

**Cost.** Credit may go on to 130% of the budget after a failover or a move, and slow readers are ended that much sooner. A move is declined later than it was. Under a flood, gateways may have to send some parts again when a buffer is frozen without notice. Speed was not measured.

**Wrong turns.** Letting a flood's own growth pass the budget worked too, but would have given up that bound with no failover at all. With only a tenth for it, 6 seeds of 60 failed. Replay must check its level at each entry: with parts of an eighth of the budget it reached 154%, which `ReplayTest` caught.

**Left.** Regions that do not fit in 108% still wait for flushes. At 128 KiB/s a flooded region can stay over its share for all of a 20 s phase, and `FloodTest` then fails because none of the flood was stored. That was seen in two of some 800 runs of nearly final code, and was not changed.
