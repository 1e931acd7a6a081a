# Two restarts under skew added a counter's old value

**Found by** an independent test of the fixes for HA pairs. 0.7.0 has it too.

**Cause.** [Resets were matched](pair_skewed_reset_counts_twice.md) with the nearest in time, which is the wrong one if they are nearer to each other than the clocks are.

**Fix.** Resets are no longer matched. Beside one, `Skew` finds where each edge of the gap lies among the other replica's samples: the nearest place at which 24 neighbours on each side fit too. Samples outside those places are passed over.

Each cell is of 2,000 drawn histories whose true scrapes are known. It counts the increases that have the old value of a million, that are otherwise too high, and that are too low.

| Restarts | Skew up to | Before | After |
| --- | --: | --: | --: |
| One | 1,500 s | 0 / 0 / 0 | 0 / 0 / 0 |
| Two, 35 to 200 s apart | 30 s | 0 / 23 / 29 | 0 / 0 / 0 |
| | 60 s | 27 / 67 / 59 | 0 / 1 / 0 |
| | 1,500 s | 417 / 31 / 98 | 0 / 0 / 0 |
| Three | 300 s | 266 / 208 / 185 | 0 / 2 / 0 |
| Three, of a counter that rises in bursts | 7 s | 0 / 0 / 2 | 0 / 2 / 0 |
| | 300 s | 264 / 165 / 156 | 6 / 10 / 2 |
| A crash loop | 300 s | 0 / 19 / 106 | 0 / 0 / 0 |

**What failed.** Taking the other replica's own gaps for evidence made a tenth of the crash loops too high with no skew at all. Asking every neighbour to fit did so for 14 bursty ones, since one replica alone may see a brief peak.

**Cost.** Up to 257 places are tried for each sample that fills a gap within 128 samples of a reset.

**Test.** `ReplicaChoiceTest.quickRestartsNeverAddTheCountersOldValueAtAnySkew`.

**What is left** is [skewed_crash_loop_counts_twice](skewed_crash_loop_counts_twice.md).
