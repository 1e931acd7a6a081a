# A slow store had a backlog's series charged again

Found by an independent test of [b0df2935](backfill_counted_new_after_move.md), which left it. If the read further back took over a second, the leader called the series new, and later ones that fitted got 400.
The fix (ac2fc930) and the test are those of [an unreadable old file](old_row_and_bad_file_block_known_series.md).
