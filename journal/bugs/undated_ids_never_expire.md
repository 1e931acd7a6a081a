# Request ids from before the finalize never expired

Found by an independent test of the fix for [old_delete_id_runs_again](old_delete_id_runs_again.md), which caused it. It was never released.

**How it showed.** After 65,536 ids before the finalize, a new one still got 503 nine days after it.

**Cause.** Such ids have no time, and got one only when a delete was recorded. At the limit none with an id was.

**Fix.** Every change of the settings that a client asks for dates them, and the finalize is such a change.

**Test.** `RemovalLimitsTest.theFinalizeStartsTheTimeOfEarlierRequestIds`.
