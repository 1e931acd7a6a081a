# After a rollback, a store outage stopped writes and reads

Found by an independent test of the [lease on the settings](cut_storage_drops_backfill.md), which brought it (d0fa025f).

**How it showed.** The log nodes were rolled back to 0.5.0, and the store failed. After 5 s every write and read got 503, with every node up.

**Cause.** The controller named topic 0's replicas as witnesses whatever their release. Those of 0.5.0 do not answer, so the lease rested on the store.

**Fix** (d113b881). A heartbeat says whether its release knows of leases, and the controller names no witnesses if one does not. Nor does a
controller of 0.5.0. A node that is named none serves without the lease, as 0.5.0 did, and still asks the store and its last witnesses.
That ends when it is named some, or sees format level 3. It replaces the rule that an acknowledgement extends the lease.

**Tests.** `CutOffNodesTest.theyAlsoGoOnAfterSomeNodesAreRolledBack`: three of its four cases failed without the fix; the old code
survived a rollback of the controller alone. `theLeaseBindsOnceTheLastOldNodeIsUpgraded` guards the end of the waiver.

**Cost.** One field in `Heartbeat`. A node that is cut from the controller, the witnesses and the store while its lease is waived serves
by its old settings, since it cannot tell that from an outage.

**Designs that were dropped**, unbuilt. Binding only after `upgrade --finalize` leaves a fully upgraded cluster without the lease.
Waiving only when most witnesses are old stops service when a new one dies.

**What is left**, by reading.

- A controller names no witnesses for up to a second after it takes over. Until the upgrade is finalized, that waives the lease too.
- Only a controller tells of a rollback. If log nodes are rolled back while there is none, the lease rests on the store.
