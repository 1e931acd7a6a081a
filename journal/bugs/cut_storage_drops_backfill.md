# A storage node that was cut from the controller dropped a backfill

Found by an independent test of the cluster under faults.

**How it showed.** The controller could not reach the storage nodes, which went on leading. Retention was lengthened from 7 days
to a year, with a 200, and 20 points of 30 days ago got 204. Reads showed none, and the next compaction dropped them for good.

**Cause.** A change counted as done once every node that was *not down* had it, and down only means that the controller does not hear
the node. A node read the settings from the store once, at its start, so it never learned.

**Fix** (d0fa025f), in three parts.

1. Gateways and storage nodes serve clients only under a `SettingsLease` of 5 s. Each second they ask three *witnesses*, topic 0's log
   nodes, for newer settings. If most do not answer they read the store. The term counts from the question.
2. A change is done when each such node has it, or else 5 s after most witnesses had it.
3. Compaction reads the stored retention after it has chosen its files and before it drops an expired point. The lease is not enough
   here: while a change spreads, a gateway may already take points that a storage node still thinks expired. This part needs no clock.

**Tests.** `CutOffNodesTest` cuts a node from the controller, and from the store or the log as well.
`FilesTest.nothingIsDroppedByARetentionThatTheStoreHasReplaced` covers the third part. Both failed without the fix, but for the case
that holds writes and reads to going on with no controller, no store and one log node dead.

## Designs that were dropped

Only the last was built.

| Who vouches | Fails on |
| --- | --- |
| Nobody: a change waits for every node | One dead machine blocks every change until it is forgotten |
| The store, read while there is no controller | A node that is cut from both must either stop or guess. It cannot tell that from an outage of both, which writes have always survived |
| The controller's acknowledgements | The same, and a deposed controller vouches for up to 10 s |
| A version on every write, read and commit | Three protocols change, and a 400 for an expired point reaches no other node |
| The founders of topic 0 | They can be replaced |
| **Topic 0's present replicas, or else the store** | A node that reaches neither stops. No controller is active without most of these, so a change can nearly always finish |

## Cost

- While a gateway or storage node is down and not forgotten, a change of settings takes 5 s. If most of topic 0's log nodes are also
  out of the controller's hearing, it waits for them.
- A node that reaches neither the store nor most of topic 0 stops serving after 5 s. It used to serve the other topics.
- Each gateway and storage node sends three small messages a second. A write reads one more volatile field and the clock. Neither was measured.
- A rewrite that may drop expired points makes one listing and one read of the store first.
- The protocol has two more messages and a field in `Ack`. No stored format changed.

## What is left

- Beside nodes of 0.5.0 the lease first [stopped service in a store outage](rollback_store_outage_stops_writes.md), and is now waived.
- Two holes were closed later, at a further cost: [replaced witnesses](replaced_witnesses_vouch_for_old_settings.md) and
  [forgotten nodes](forgotten_gateway_misses_change.md).
- `init --retention` on a running cluster wrote to the store behind the controller, and returned up to 10 s before the nodes had the change. `init` now refuses to change
  a cluster whose controller has ever started. `up` still writes the settings itself, since it holds the stopped cluster's directories.

## A bug that it uncovered

The new messages shifted the simulator's random numbers, and seed 11 of `SilentPlacesTest` failed. When a controller's own cut heals, heartbeats
return over one beat, and a machine whose nodes all came last looked silent beside the others. A node that has just been silent
itself no longer counts as evidence (5b590a09). The test is unchanged.
