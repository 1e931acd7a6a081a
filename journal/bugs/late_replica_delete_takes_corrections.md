# A late replica replaced corrections that had its value

**Found by** an independent test of [the fix for late replicas](lagging_replica_undoes_correction.md). An export was mended and imported, `b` sent its backlog, and `b` was deleted. Nine of ten readings were gone.

**Cause.** A replica's write of an unmarked point's own value always replaced it, even if it was only late. Imports needed that, since an export gives a replaced correction as the winner's value, and the other replica's void made the winner seem late.

**Fix.** The rule is gone, and `Overruling` compares no values. An export leaves that void out instead. The replaced correction still keeps the scrape's time.

**What we dropped.** Leaving the replaced correction out of the export. If the receiver had an unmarked point at that time, the winner would be late to that one.

**Tests.** `PairReadsTest.aLateReplicaWithACorrectionsOwnValueDoesNotReplaceIt` and `importsOfCopiesGiveTheSameCopiesHoweverOftenTheyCome`.
