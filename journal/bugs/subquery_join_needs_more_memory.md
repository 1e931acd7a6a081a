# A subquery's join kept empty rows, and was refused memory

**Found by.** An independent test of 8a065688, on real processes. No release has the bug.

**How it showed.** `max(max_over_time((abs(errors) or 0 * last_over_time(requests[1h]))[1h:5m]))` over 2,200 devices, for a day by 15 s, got 422 for its 256 MiB. 0.5.0 answers it.

**Cause.** `SeriesParts` ran the function and kept a row of results for each part, even if every window that held the part was joined.

**Fix.** 4bbe8ca2 skips such a part, as the finder proposed.

**Test.** `AnswersTest.aJoinKeepsNoEmptyRowsForItsParts`, which fails without the fix.

**Cost.** The join still takes time. The finder timed `[1d:]` over 1,500 devices, on a busy machine:

| Function | No join | Before the fix | With it |
| --- | --: | --: | --: |
| `stddev_over_time` | 10.5 s | 21 s | 11 s |
| `quantile_over_time` | 7.5 s | 24 s | 17 s |

**What is left.** Parts that each have a window to themselves [still take three rows](subquery_join_keeps_third_row.md).
