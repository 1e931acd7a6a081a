# A query with `.{1,1000}` was never answered

Found by an independent test of reads.

**How it showed.** On nodes started with `--small` the client waited for good, whatever its `timeout`.

**Cause.** RE2/J nests a counted repetition as deep as its count, and overflowed the stack as it compiled. `ReadApi.serve` caught no `Error`, so the thread died with the exchange open.

**Fix.** [The engine](regex_kills_storage_nodes.md) does not recurse, so the query is answered (f3d2cc9d). A read or write that meets an `Error` gets 500, and the error is logged (7fe76443).

**Test.** `MatcherTest.storedExpressionsOfAnySizeMatchOnASmallStack`, which overflowed its stack without the fix. The answer to an `Error` has no test, since we know of no input that still raises one. An `Error` in a
storage node's worker still ends that node, as its state may be broken.

**Cost.** None beyond the engine's.
