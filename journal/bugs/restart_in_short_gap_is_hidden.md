# A restart in a gap of one scrape was hidden

Found by an independent test of the fixes to pairs.

**How it showed.** Clocks agree. One replica has 62, misses a scrape, and has 240. The other has 62, 40 and 340. `resets` was 0, and `increase` 443 where 506 is right.

**Cause.** Since 8e3fb225 a gap's first point takes the value from just before a reset, in case the clocks differ. A gap's only point thus gave up the 40, and no fall was left. The first guess, that `Skew.passes` dropped it, was wrong.

**Fix.** A gap's last point shows the reset instead, if the next shown point is from after it and not below the peak.
The model then showed a second fault. A restart that only the first replica saw was matched with another one far away, which hid or doubled a whole life. Now, if no place within four samples fits, the clocks are first taken to agree. Nor does such a restart hide the gap's samples any more, if the rest fit without skew.

Each cell is of 4,000 drawn histories with a gap of one or two scrapes. It counts the increases above what all true scrapes give, those below what the pair would give without skew, and the lost resets. The slow counter stands near 60, and gains about 400 in each life's first 40 s.

| Counter, restarts | Skew up to | Before | After |
| --- | --: | --: | --: |
| Steady or bursty, one | 300 s | 0 / 0 / 0 | 0 / 0 / 0 |
| Bursty, three | 0 | 0 / 4 / 4 | 0 / 0 / 0 |
| | 60 s | 30 / 32 / 25 | 33 / 32 / 25 |
| Slow, one | 0 | 0 / 184 / 109 | 0 / 12 / 1 |
| | 7 s | 15 / 131 / 71 | 15 / 28 / 5 |
| | 60 s | 73 / 142 / 111 | 78 / 136 / 109 |
| Slow, three | 0 | 2 / 73 / 44 | 2 / 5 / 0 |
| | 60 s | 125 / 121 / 83 | 134 / 116 / 81 |

**Cost.** Under wide skew, up to 9 more of 4,000 are too high.

**What failed.** Without asking whether the next point is from after the reset, 37 steady counters were too high at 60 s. Keeping a gap's samples whenever the shown points fall across it made up to 26 more slow ones too high.

**Tests.** `ReplicaChoiceTest.aRestartInAGapOfOneScrapeShowsThoughTheCounterClimbsBackAtOnce` and `aRestartThatOnlyTheFirstReplicaSawHidesNoSample`.
