# Two series with long labels made their file unreadable

Found by an independent test of the operator's tools.

**How it showed.** `errors,cause=a,trace=<9,000 bytes>` and `errors,cause=b<9,000 bytes>,trace=none` got 204. After a flush, they and the series behind them
in the file failed with "an edit lies outside its key", and the region never merged again.

**Cause.** A file stores a key as edits of the one before, label by label. Half edited, it has the new key's first labels and the old key's last, which can
be twice the limit. `StringCursor` checked the limit after every edit.

**Fix** (f9735fec). The reader allows twice the limit between edits, and checks the limit itself on the key that it returns. The files were sound, so
those that 0.4.0 and 0.5.0 wrote now open. No other reader of files checks a writer's limit on keys.

**Test.** `LongKeysTest`: the pair above at exactly the limit, and seeded keys of up to 256 labels, through a flush and a merge. All four cases failed before.

**Cost.** None. No format changed.

**Not chosen.** Having the writer spell out such keys whole, which would have left the files already written unreadable.
