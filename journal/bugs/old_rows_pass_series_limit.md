# Old rows passed the limit on new series while the store was slow

**Found by** an independent test of [ac2fc930](old_row_and_bad_file_block_known_series.md), which brought it. With 101 of 250 series used and reads of data files taking 4 s,
8 of 10 writes of 100 new series, three days old, were stored. Only one fitted.

**Cause.** A leader left a row unchecked while it read the older files that it needed, and gateways pass unchecked rows without end.

**Fix** (ea78a667). The leader says how many series wait for such a read. A gateway passes them up to a tenth of the limit an hour, so that a stray old row holds nothing up.
Past that the write gets 503 until the leader can judge it. None of them gets 400 or is charged before then. The wait ends if the read fails or takes over a minute, which [leaves a bug](unreadable_file_lets_old_rows_pass.md).

**Cost.** A large backlog can get 503 for as long as that read takes, though its series are known. `Counted` has one more field, which leaders of 0.5.0 do not send. Tokens without the limit are not touched.

**Test.** `SeriesLimitTest.oldRowsOfNewSeriesKeepToTheLimitWhileOldFilesAreSlow`, seen to fail without the fix. `oldFilesThatFailOrHangStopNoKnownSeries` checks that the wait ends.
Their first drafts used the simulated store's `delayGets` and `failGets`, which do not reach ranged reads.

| Not chosen | Why |
| --- | --- |
| Charge later, once the leader can judge | Any number pass meanwhile. And a read that begins after they are stored finds them, so they look known |
| Charge at once, or keep room for them | Known series would take the room of new ones that fit |
| Make every such write wait | One device with a wrong clock would hold up its agent, however far under the limit |
