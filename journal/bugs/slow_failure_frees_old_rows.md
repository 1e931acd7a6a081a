# Old rows passed the limit on new series after a read that failed slowly

It is what the fix for [a quick failure](failed_read_frees_old_rows.md) left. A read of older files took over a second to fail. During the next, which was slow but sound, 8 writes of 100 new series
passed a limit of 250, 7 of them uncharged.

**Cause.** After such a failure, rows passed without end until a read succeeded.

**Fix, cost and test.** Those of [the unreadable file](unreadable_file_lets_old_rows_pass.md). A failure frees only what would fit, however long it took.
