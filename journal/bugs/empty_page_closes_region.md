# An empty page closed a flooded region to its light senders

Found by `FloodTest`, when a change to the log shifted the simulator's schedules.

**How it showed.** A light writer waited 236 ms, where the test allows 200. Over 60 seeds of that case, it waited up to 0.46 s during the first flush in 5 without the log's change, and in 6 with it.

**Cause.** A slowed region is closed once its light senders have grown it by a 20th of the budget, here 210 KB. They had written about 150 KB, but the buffer had just begun a page of 94 KB, which counted in full. Closing gives none of that page back.

**Fix** (2a845857). The unfilled part of the last page is no growth.

**Test.** `FloodTest`, unchanged, which failed without the fix. None of the 60 seeds now fails during the first flush.

**Cost.** A region may close one page later, which is at most 128 KiB.

**Left.** After a failover the light writer still waits or is refused in 2 of the 60 seeds, as it did in 6 before. That was not traced.
