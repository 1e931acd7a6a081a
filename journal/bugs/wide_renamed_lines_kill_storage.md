# Wide lines with one renamed field killed every storage node that replayed them

Found by an independent test of large requests. A write of 3.6 MB had 50 lines, each with a measurement of 1 KB and 9,000 fields. One field was a second spelling. It got 204, both storage nodes ran out of heap, and they did so again at each start.

**Cause.** To rename one field, `Spellings` built the schema anew with no shared prefix. 70 KB became 9 MB, after the write had been admitted and logged.

**Fix.** A buffer keeps the logged schema and a bit for each renamed field (`OwnSchemas`), and adds the suffix as it reads a name. Names are hashed one at a time in one small array, here and in the table's summary and `SeriesHashes`.
No limit or format changed, so entries that 0.7.0 logged replay, under the names that it would have given them.

**Not enough.** Keeping the prefix, as first suggested. Each renamed suffix repeats the measurement, so a line with every field renamed would grow as much.

**Cost.** A schema with a renamed field is sorted by whole names, and not by suffixes.

**Test.** `RenamedFieldsTest.wideLinesTakeNoMoreForBeingRenamed`. Without the fix its buffer took 78 MB for 5. Storage nodes that this write had killed on 0.7.0 started on the new build, and the three series that were checked had all their points.
