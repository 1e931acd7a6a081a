# A gateway's directory stopped a restored snapshot for good

**Found by.** An independent test of [the fix for short rollbacks](short_rollback_goes_unseen.md), which caused it.

**How it showed.** The store and the log directories went back to a snapshot of a running cluster, and a gateway kept its directory. The topic served nothing, even after that directory was emptied.

**Cause.** The leader copied the gateway's testimony into the store, as it does for proof that is only in memory.

**Fix.** A gateway says when all that it knows is from its file, and syncs that file. Such testimony is not stored. The error tells an operator who meant to go back to empty the gateways' directories.

**Test.** `GatewayWitnessTest.aGatewaysFileStopsItForAsLongAsTheFileIsKept`.

**Cost.** The first start still waits, since acknowledged writes are gone and the disks are just those of a short rollback.
If the gateways then lose their directories by accident and the log nodes restart, the topic serves, as in `short_rollback_with_new_gateways`.
