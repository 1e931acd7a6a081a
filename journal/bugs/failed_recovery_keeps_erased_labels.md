# A recovery that failed left labels which no purge removed

**Found by.** An independent test of b5f0dcf1, which caused it. No release has it.

**How it showed.** `force-recovery` failed before it stored its baseline, and the disks came back. A later erasure was `purged`, while a [kept table](../tables-are-data.md) still had its label.

**Cause.** The object had the baseline's epoch, a million above the region's, and a leader never sweeps a later epoch's objects. We had thought only of recoveries that end.

**Fix.** It has the epoch of the manifest that it is made from.

**Test.** `PurgeTest.noManifestKeepsTheKeysOfABufferThatFilledUp`, which now prepares a recovery and stores no baseline. It had chosen an epoch of its own.

**Cost.** None.
