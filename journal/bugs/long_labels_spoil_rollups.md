# Long labels made a file of rollups unreadable

Found by an independent test of 0.7.0.

**How it showed.** After a series with 16,383 bytes of labels was rolled up, five of ten neighbours got 503.

**Cause.** A rollup's mark adds nine bytes to a key. The writer did not check the length, and the reader did.

**Fix.** Readers take nine bytes more, and the writer asserts the same limit (8c21691e). The files were sound, so they open again.

**Test.** `WholeBucketsTest.theLongestKeysRollUpBesideOthers`, which fails without the fix. `SavedFilesTest.theLastReleasesRollupsOfTheLongestKeysOpenWhole` reads and merges the file that a real cluster of 0.7.0 wrote, and then answered 503 for.

**Cost.** None. After a rollback, 0.7.0 still cannot read such a file.
