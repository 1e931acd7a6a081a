# A purge did not wait for the old version of a page that was masked

**Found by** an independent test of [the masking at the finalize](delete_before_finalize_audited_in_clear.md).

**How it showed.** On a versioned bucket, an erasure by regular expression ended before the upgrade to 0.6.0 was finalized. Masking its page left an old version with the
expression in clear, and `--purge` answered 204. After one more delete it rightly got 409.

**Cause.** `TraceKeeper` is done once old versions are gone through the latest delete, and masking did not reopen that.

**Fix.** The controller masks once for each cluster, and the change of settings that records this also resets `Traces`. Every purged delete is then wiped from the
nodes and sought among the old versions again. The record is the cluster's id, so a restored cluster, which may be given clear pages, does it anew.
Resetting only when a page changed would have missed the clusters in which 0.6.0 had done the masking.

**Test.** `EarlierAuditTest.aPurgeWaitsForTheOldVersionThatTheMaskingLeaves`. The script showed the bug on 0.6.0. It held, with and without its control, for a cluster
raised from 0.5.0 and for one that 0.6.0 had finalized.

**Cost.** After the upgrade or a restore, purged deletes are listed as `purging` for up to half an hour, and regions that have not flushed by then are made to.
The wipe also deletes logs that were set aside, as any purge does.
