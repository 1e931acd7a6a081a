# One old row and one unreadable file stopped a sender's live series

Found by an independent test of [b0df2935](backfill_counted_new_after_move.md), which brought it. Live writes over the limit on new series got 503 in place of 400, so their known series were not stored.

**Cause.** The old row made every later read of the table go back to the missing file, and a table whose read failed was unsure for every write.

**Fix** (ac2fc930). A write asks only for the time that it needs, and a failed read goes back to what the table had. A row that the table does not reach yet is not judged, so it is
[not charged again](slow_store_charges_backlog_again.md) either.

**Test.** `SeriesCensusTest.anOldRowThatCannotBeJudgedIsNotChargedAndStopsNoLaterOne`, seen to fail without the fix. **Cost.** Such rows passed uncounted, which is [since narrowed](old_rows_pass_series_limit.md) to reads that fail or hang.
