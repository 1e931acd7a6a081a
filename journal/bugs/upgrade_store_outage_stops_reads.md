# Halfway through an upgrade, reads stopped without the controller and the store

Found by an independent test of the [lease on the settings](cut_storage_drops_backfill.md), which brought it (d0fa025f).

**How it showed.** Log and storage nodes were upgraded. The controller, still of 0.5.0, and the store went down. After 5 s reads of buffered points got 503.

**Cause.** That controller names no witnesses, so only its acknowledgements or the store renewed the lease.

**Fix** (d113b881). The lease is [waived under such a controller](rollback_store_outage_stops_writes.md), where the cost is told.

**Test.** `CutOffNodesTest.theyAlsoGoOnBeforeTheControllerIsUpgraded`, which failed without the fix.
