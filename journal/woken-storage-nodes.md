# A storage node that wakes from a suspension

A suspended machine's clocks stand still, which is outside the fault model. 0.8.0 left four faults of that kind, and a patch for three of them that nobody but its author had tested.

## The patch, tested by another

It has a node refuse frames whose sender has not read the node's clock since a new gateway first did. It also lets a wall clock vouch only if it is within 3 s either way, and gives a read two terms to confirm its settings.
The notes have the details: [the late write](bugs/suspended_storage_meets_new_gateway.md), [the slow clock](bugs/slow_clock_hides_suspension.md) and [the slow store](bugs/slow_store_fails_reads_cut_from_log.md).

**As written, it would have stopped writes during the upgrade.** It took a frame without the two new readings for one of 0.7.0, by a field that 0.8.0 fills in. So an upgraded node would have refused every frame of a gateway of 0.8.0.
The check now applies only to frames that have readings. A gateway gets this protection when it is upgraded.

**Its script never showed the refusal.** In every run the abandoned write was logged before the correction, which is a legal order. To deliver it last:

| Try | On 0.8.0 | With the fix |
| --- | --- | --- |
| Drop the first gateway's packets until the correction is stored | The correction stood, so this shows nothing | Not run |
| A relay takes its bytes, as a socket's buffer would, and passes them on after the correction | The correction is undone | It stands |

The second is `suspended_storage_gets_write_after_correction`. Each was run once.

## Old settings

A woken node still held its lease of 5 s, and so could show points that a change of retention had hidden. Gateways renew their lease before each read, but a round trip from each of 150 nodes for each read is too dear.
So a read now names the version that its gateway has. A node that has it, as nearly always, pays one comparison.

The first design had a node that is behind wait for that version. But the controller gives a change to gateways and witnesses in no fixed order. If it dies in between, no witness has that version, and reads would fail until a controller or the store is back.
The node therefore waits for a renewal of its own lease, which brings every change that has succeeded. That is all that a read is owed, and it needs no clock. `CutOffNodesTest` has both cases.

## Writes beside a slow store

One run of the slow store's script had 5 of 50 writes refused, against none on 0.8.0. That is no regression: in two more runs each, 0.8.0 refused 4 and 0, and this release none.
With the witnesses cut off, a load of the settings takes 4 s there, and its lease counts from its start. So the lease can be lapsed for 3 s at a time, while a write waits 2 s for it. The refusals named the lease.

## What is left

An abandoned write can be logged after its 504 if no correction has come yet. A first reading that was taken just before the suspension, and delivered after it, hides the suspension. So does a wall clock that is behind by just its length.
