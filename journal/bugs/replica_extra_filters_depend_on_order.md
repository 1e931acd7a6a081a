# The order of extra filters changed a sum

**Found by** an independent test. It was 2 or 3.

**Cause.** Each disjoint part gave copies only if it named the replica label itself.

**Fix** (b0ce3481). If any alternative names it, all parts give copies, as in an export.

**Test.** `ScopeTest.everyPartGivesCopiesIfAnyAlternativeNamesTheReplica`.
