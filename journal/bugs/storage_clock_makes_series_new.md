# A storage node's wrong clock made live series new

Found by an independent test of tokens and limits. A leader whose clock was three days ahead gave 400 to series that had a point a second before.
The cause, the fix (b0df2935) and the test are those of [a backlog](backfill_counted_new_after_move.md).
