# `restore --match` could not bring rollups back

Found by an independent test. After a delete of a series that had only rollups left, the restore exited with 1, and every point was refused.

**Cause.** The command wrote through the import endpoint, which carries points and not buckets. And [rolled-up times take no writes](../rollups.md#late-writes).

**Fix.** The command first asks for a delete's dry run over the rolled-up times of its selection. If nothing is left there, no bucket can overlap another or hide a point. It then writes to `/api/v1/import/restore`, which needs an admin token and level 5, and takes those times.
Each bucket travels as one text, since the importer cuts lines anywhere, and the gateway stores it as the seven points that a rollup writes.

**Cost.** One count before such a restore. Raw points that come back are not rolled up until their next resolution is due, or the rules change.

**Dropped on paper.** Letting each bucket's last point pass would have satisfied the script, with a sum of 3,300 for 180,300. Letting reads pass over a bucket within another would acknowledge a restore that undoes no overwrite.

**Tried and undone.** Leaving texts out at all rolled-up times silently lost those that still showed in a rule's grace. They have [another fix](restore_revives_dropped_texts.md).

**Test.** `RollupsTest.dashboardsOutliveTheRawPoints` deletes and restores everything, the middle of a bucket, and a range across two resolutions. It compares seven queries each time. `BucketTextsTest` and `TokenSightTest` cover malformed buckets and a writer's token.

**What is left** (`restore_match_refused_beside_rollups`). One point that is left keeps all the selection's rolled-up times closed, and the command says so. Writing only the empty buckets was set aside on paper, and not built. It must find each of the backup's series in the cluster, where an import may have renamed it, and a miss could double a sum.
