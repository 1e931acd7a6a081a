# An import lost corrections of a pair

**Found by** an independent test. `skerry import` exited with 0, and 74 of 100 corrections were gone.

**Cause.** A line's lane went by its labels. A copy and its correction differ in the replica label, so they overtook each other.

**Fix** (b0ce3481). The lane goes by the metric's name alone, and the list of labels to leave out is gone. One metric so uses one connection.

**Test.** `PairToolsTest.anImportKeepsCorrectionsAfterTheirPairs`.
