Superseded by [what a restore asks](../restore-asks.md).

# A restore's late DELETE took a file of the new cluster

**Found by.** An independent test of the object store, on real processes.

**How it showed.** A restore was repeated with an older backup, and deleted the first run's `regions/0/2-1.data`. One attempt of that request landed 6 s after the end, when the new cluster had flushed under that name.

**Cause.** The new cluster's epoch followed only the restored manifests, so it reused the names of the deleted files.

**Fix.** cfd49caf. The epoch also passes every data file in the target. The claim that binds the target records it, so a repeat makes the same draft when the files are gone. A restore deletes no file of a later epoch.

**Test.** `CopyBesideOthersTest.theNewClusterUsesNoNameThatARestoreDeleted`, which fails without the fix.

**Cost.** One more listing, and a field in `skerry-claim` 1, which no release has yet.

**What failed, and what is left.** A fixed jump was ruled out. A cluster that was restored before would have its files just past that jump, and so would the next one from the same backup. Left, by reading: a child of a later split counts its epochs from 1. A DELETE of a file that an earlier run copied for a region of that number would have to stay on its way until the new cluster has split and flushed.
