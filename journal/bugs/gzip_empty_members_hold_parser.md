# A gzip body of empty members held up other large writes

Found by an independent test.

**How it showed.** 1.5 million empty members kept a `--small` gateway's thread for large requests busy for 20 s.

**Cause.** Only the output was counted, and each member takes microseconds to begin.

**Fix** (62254091). A body of over 65,536 members gets 413. All are counted, since members of one byte cost as much. Files that `import` reads have no limit.

**Test.** `DecodedCostTest.gzipMembersCountThoughTheyAreEmpty`, which fails without the fix.

**Cost.** A sender that gzips each line by itself must keep to 65,536 lines a request.
