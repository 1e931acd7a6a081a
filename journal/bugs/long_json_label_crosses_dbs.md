# A long label stored a series in another db

Found by an independent test of 0.9.0. A JSON line with a label of 16,442 bytes and a fitting `replica_label`, from a token of db `a`, got 204. The sum of db `b` went from 1 to 1001.

**Cause.** `PointWriter.key` encoded the labels and replaced the replica label before it checked the size. A key's lengths take up to two bytes, so `Keys.textEnd` misread the third, and the cut fell inside a value. What was left passed the check, and the sender's text was read as labels.

**Fix.** Each name and value is checked against `Rows.MAX_KEY_BYTES` before it is encoded. `Keys.encode` and `RowsBuilder` hold that as an invariant, on the parsing thread, where a failure is one request's. It costs a comparison for each label of JSON lines and OTLP.
A series that was forged stays, since it cannot be told from a real one. It always has a replica's mark, so an exact export shows it with `replica_label`, and a delete by its labels takes it. Both were tried on a series that the real 0.9.0 had stored.

**Test.** `LongLabelsTest`. Without the fix, three of its lengths throw and one never returns.
