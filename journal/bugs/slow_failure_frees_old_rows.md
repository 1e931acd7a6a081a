# Open: old rows pass the limit on new series after a read that failed slowly

It is what the fix for [a quick failure](failed_read_frees_old_rows.md) left. A read of older files takes over a second to fail. During the next, which is slow but sound, 8 writes of 100 new series
pass a limit of 250, 7 of them uncharged. No data is lost. [The script](../../testing/known-bugs/scripts/slow_failure_frees_old_rows.py) shows it.

**Why it stays.** A leader cannot tell whether the next read will fail too. If writes waited for each, a backlog of known series would get 503 for as long as
[the file is unreadable](unreadable_file_lets_old_rows_pass.md). Letting a failure lapse after some time does the same to a sender that repeats less often than that. Neither was built.
