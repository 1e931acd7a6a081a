Superseded in part by [what a restore asks](../restore-asks.md).

# `restore --match` applied the receiver's erasures from before the backup

**Found by.** An independent test of the operator's tools, on real processes at 835166c9.

**How it showed.** A staging cluster was emptied with `delete --purge`. A later backup of production, restored into it, gave "restored 0 points" and exit code 0.

**Cause.** `LaterErasures` put the audit lines of all clusters into one map by id, and compared each id with the backed-up cluster's last finished delete. Ids order only the deletes of one cluster.

**Fix.** 2aee8096. The backed-up cluster's lines, and those that a successor has inherited, go by id as before. Another cluster's are kept apart. Its erasures count from the first that was
asked for after the backup began. Each is applied under an id that no manifest has recorded and no other delete has. Its plain deletes are neither applied nor handed on.

**Test.** `OtherClustersErasuresTest.itsErasureFromBeforeTheBackupIsNotApplied`, which fails without the fix.

**Cost.** Two clocks are now compared: the other cluster's controller's, and that of the machine that ran the backup. An erasure within their difference of the backup's start can be judged wrongly.
The two clusters share no other order. A restore from a cluster's own store has no such start, and applies every erasure of the cluster that `--erasures-from` names.
