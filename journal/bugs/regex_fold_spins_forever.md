# An expression kept a gateway's thread for good

Found by an independent test of reads.

**How it showed.** `(?i)[\\x{9000}-\x{2000}]` got no answer, and stopping the query did nothing.

**Cause.** RE2/J never returns from folding U+1C80 to U+1C88. Our guard against that read `\x{9000}` as an escape although its backslash was itself escaped, and so missed the range.

**Fix** (f3d2cc9d). [The engine](regex_kills_storage_nodes.md) folds the character that it tests, and never walks a range. The guard and the documented limit are gone, and such expressions are answered.

**Test.** `MatcherTest.foldsLettersThatHaveSeveralSmallForms`, which failed without the fix. It replaces the test that these letters are refused.

**Cost.** None beyond the engine's. Storage nodes of 0.5.0 cannot run these expressions, which is one more reason to upgrade gateways last, as the runbook says.
