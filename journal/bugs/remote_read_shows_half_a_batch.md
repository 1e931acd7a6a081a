# A remote read showed half a line

Found by an independent test of queries in 0.7.0.

**How it showed.** Over half of the answers to one request for `m_a` and `m_b` had a line's `b` without its `a`.

**Cause.** Each query of the request was a task of its own, with its own snapshots.

**Fix.** 5275bc71 puts them all into one task.

**Test.** `EvaluatorsTest.aRemoteReadOfSeveralQueriesShowsEachLineWhole`.
