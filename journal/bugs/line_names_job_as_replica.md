# A JSON line could make replicas of different jobs

**Found by** reading [the change that let a line name its replica](../replicas-in-lines.md). No release had it.

**Cause.** `replica_label` took `job`, `instance`, `cluster` and `db`, which the setting refuses. Two senders' series then read as one.

**Fix.** Such a line is refused, unless the cluster has that very label from an earlier release.

**Test.** `JsonLinesTest.aLineCannotMakeReplicasOfDifferentSenders`.
