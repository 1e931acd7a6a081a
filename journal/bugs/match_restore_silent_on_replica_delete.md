# A restore undid a delete by replica, unseen and for good

**Found by** an independent test of the operator's tools. a's deleted values came back, the delete was not printed, and repeating it took nothing.

**Cause.** The restore gave the joined series, which has no replica for the delete to match.

**Fix.** A series that a later delete by replica selects comes back as its copies. So the delete is printed, and can be repeated.
Letting such deletes stand was set aside: a restore that is meant to undo one would then have done nothing.

**Cost.** Such a restore scans its selection twice. For these series it has the limits of any restore of copies: b's sample [replaces nothing that a wrote later](match_restore_keeps_bad_value_in_gap.md).

**Test.** `BackupScanTest.aPairComesApartIfALaterDeleteByReplicaIsUndone`.
