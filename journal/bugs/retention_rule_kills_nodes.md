# A retention rule ended every storage node

Found by an independent test of files and reads.

**How it showed.** A rule with `.?\Q\E{1000}` twelve times got 200. Queries of old points then ended the storage nodes, after restarts too, and a late write got no answer.

**Cause.** The size check missed the expression, and matching it overflowed the stack: see [the engine](regex_kills_storage_nodes.md). A write's parser caught no `Error`, so its client was left waiting.

**Fix** (f3d2cc9d, 7fe76443). A new rule like it gets 400. A stored one is applied as written, with a warning in the log. A write that meets an `Error` gets 500.

**A trap.** A rule is removed by its selector, so the mended check alone would have made this one permanent. `remove` parses its selector without the size limit.

**Tests.** `LimitsTest.aSelectorThatIsTooLargeCanStillNameAStoredOne` and `MatcherTest.storedExpressionsOfAnySizeMatchOnASmallStack`, which overflowed the stack without the fix. The answer to an `Error` has no test,
since we know of no input that still raises one.

**Cost.** None beyond the engine's.
