# A malformed key stopped its region's flushes for good

Found by an independent test of 0.9.0. One JSON line was logged with a key whose last length pointed past its end. The gateway exited, and the region could never flush, be backed up or be deleted from.

**Cause.** That of [the label that crossed dbs](long_json_label_crosses_dbs.md). Nothing after the parser checked a key's form.

**Fix.** Besides the parser's check:

- A leader takes such rows out of a part before it logs it, and logs an error. Only a gateway up to 0.9.0 sends one. The part is acknowledged, since it holds other senders' rows and the protocol cannot refuse one row. The key's number is not told, so it keeps coming spelled out. This reads each spelled key once more, and costs nothing for keys that go by number.
- A buffer sets aside the rows that were logged already, and the node says how many, their times and the ends of one key. The table knows of each text whether it can be read as labels, so the check is one bit for each new stream. Every copy of a region decides alike. The text stays in the table, where it is as harmless as a schema.
- The hole could also forge a rollup's mark with a column that does not exist. Such a key flushed, but every read of its metric threw. It is now read as a replica's, in files too.

Only keys that cannot be read at all are set aside. A stricter test, of order and of UTF-8, would drop acknowledged points if any parser of any release had ever broken it, and such keys flush and read.
Filtering entries as they are applied was no option: the log does not say which texts are keys, and a forged key can have the form of a schema.

The real 0.9.0 was made to log such a key, and could not flush. Its storage node was upgraded, and the region then flushed, was backed up and was deleted from. A gateway of 0.9.0 that sent the key again had the row refused.

**Test.** `MalformedKeysTest`.

An independent check had the real 0.9.0 log such a key. After the upgrade, listings, exports, a limit on new series, a split, the finalize, deletes, a purge, a move, a backup and a restart all held.
