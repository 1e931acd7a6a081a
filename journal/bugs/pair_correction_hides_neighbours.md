# Corrections of a pair's points hid the points between them

**Found by** an independent test of 0b6a381d, which brought it. Every other one of 20 readings was corrected without the replica label. The nine between them vanished, and a flush made that final.

**Cause.** A replica's point that lost to a correction was dropped. Its copy then seemed to have twice the interval, so the rest passed for twins of the corrections.
Beneath that was an older mistake: a correction counted as another sender's sample, and so could hide its own neighbours where their times were uneven or its value was higher.

**Fix** (b64c668e). Every loser now leaves a void, marked or not, which takes a case out of `Overwritten`. The choice reads a copy with the corrections in place of its voids, and does not hold
a copy against unmarked points at its own times. A replica's void replaces no unmarked point, since a merge can put it in a later file than its winner.

**Tests.** In `PairReadsTest`: `correctionsHideNoOtherPoint`, `aReplicasVoidInALaterFileReplacesNothing`, and a seeded comparison with `PairModel`, which has blips, corrections, deletes and merges.
All failed without the fix. 600 seeds of the model pass. The script holds with and without its control.

**Cost.** A void for each corrected point of each replica. A read of a series with one replica and unmarked points now holds all within 32 minutes of its range, as it did with two. Neither was measured.

**A wrong guess.** The model first demanded the first replica's sample wherever there was one. In 19 of 400 seeds it failed. In the 18 that were looked at, the second's sample of the scrape showed instead,
beside a correction of the second's that [passed for skew](pair_blip_hides_other_replica.md). The scrape shows once, so the model allows that within its one excuse.
