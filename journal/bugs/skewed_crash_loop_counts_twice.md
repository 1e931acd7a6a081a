# Under wide skew, a life of one scrape added a counter's old value

**Found by** the model that measured [the fix for two restarts](skewed_double_restart_counts_twice.md), as what was left of it.

**Cause.** The edge of a gap was sought only where the other replica passes its value. In a life of one scrape it may never do so, and the edge then had no place.

**Fix.** If there is no such place, and the samples around contradict agreeing clocks, `Skew` takes the nearest gap of the other replica at which they all fit.

Each cell is of 2,000 drawn histories with up to 45 s of downtime at each restart. It counts the increases that have the old value of a million, that are otherwise too high, and that are too low.

| Restarts | Skew up to | Before | After | Gaps in the first search |
| --- | --: | --: | --: | --: |
| One | 60 s | 0 / 0 / 0 | 0 / 0 / 0 | 43 / 41 / 0 |
| Three, with lives of 5 to 50 s | 60 s | 4 / 119 / 0 | 3 / 116 / 0 | 46 / 259 / 0 |
| | 300 s | 28 / 199 / 1 | 0 / 193 / 0 | 25 / 354 / 0 |
| | 1,500 s | 67 / 258 / 0 | 12 / 243 / 0 | 22 / 392 / 0 |
| Ten, with lives of 5 to 60 s | 300 s | 46 / 114 / 7 | 1 / 75 / 3 | 28 / 231 / 3 |
| Endless, with lives of 5 to 90 s | 60 s | 0 / 931 / 46 | 0 / 931 / 46 | 0 / 1,191 / 34 |

Of all 110,000 histories, 391 had the old value before, and 104 have it now. 67 came out worse, none of them with a skew of 7 s or less.

**What failed.** Trying gaps along with the other places, as the last column shows.

**Cost.** Up to 257 more places are tried for such an edge.

**Test.** `ReplicaChoiceTest.aLifeOfOneScrapeBetweenDowntimesDoesNotAddTheCountersOldValue`. Four of its seven skews failed with "values of the first life after its end". No independent test has tried the fix.

**What is left** is [skewed_short_lives_count_twice](skewed_short_lives_count_twice.md).
