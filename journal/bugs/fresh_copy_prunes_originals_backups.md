Superseded by [backup tokens](../backup-tokens.md).

# A copy made since the latest backup pruned the original's backups

**Found by.** An independent test of [the first fix for copies](copied_cluster_prunes_originals_backups.md), on real processes. That fix had left it knowingly.

**How it showed.** A cluster was backed up, stopped and copied. The copy ran first, and was backed up with the same `--to` and `--keep 1`. That deleted the original's only backup, and the original was refused from then on.

**Cause.** `backup` asked whether the cluster lacked a start that the store of the latest backup had. An original that has made no start since the copy has none to lack.

**Fix.** 5fd804b9. The question is turned round: does that store lack this cluster's newest starts? A copy cannot run without starting its log nodes, so the answer is yes for every copy, and no for one store under two names. It only reads. `restore --match` shares the check, so it learns the erasures of both stores in these cases too.

A reading of the same code showed that a failed write of `backup/starts` failed a run that had added its backup. It is now a warning.

**Not taken.** Accepting the run and pruning nothing: the copy's backup would be the one that a restore takes. Noting the starts before the run: a copy whose run then failed would have locked the original out.

**Test.** `CopiedClusterBackupTest.aCopyIsRefusedThoughItHasEveryStartOfTheOriginal` and `BackedUpStartsTest`. Both fail without the fix. The test of moves had asserted this very bug, since its first move was such a copy. It now expects the refusal, does what that says, and goes on as before.

**Cost.** A move that leaves its old store readable is refused until that store or its `cluster/spec` is renamed. Nothing tells such a move from a copy. No format or option changes.

**Left.** [A copy in the original's place, or whose original cannot be read](snapshot_in_originals_place_prunes_backups.md).
