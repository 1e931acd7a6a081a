# Open: old rows pass the limit on new series while their files cannot be read

**Found by** the independent test that found [the same with a slow store](old_rows_pass_series_limit.md), which is fixed. While reads of data files fail, 10 of 10 writes of 100 new series,
three days old, pass a limit of 250 uncharged. So they do once a read has taken over a minute. No data is lost, and limits.md says that such rows pass.
[The script](../../testing/known-bugs/scripts/unreadable_file_lets_old_rows_pass.py) shows it.

**Why it stays.** Only the unreadable file says whether the series are known. A backlog of known series and a leak of new ones look the same to the leader, so they must get the same answer.

| Answer | What it does to the backlog |
| --- | --- |
| 400, as in 0.5.0 | Agents drop it: [points are lost](backfill_counted_new_after_move.md) |
| 503 | It waits for as long as the file is unreadable, and [the sender's live series](old_row_and_bad_file_block_known_series.md) queue behind it |
| Stored and charged | New series that fit [get 400](slow_store_charges_backlog_again.md) |
| Stored and not charged, as now | Nothing. The leak passes too |
