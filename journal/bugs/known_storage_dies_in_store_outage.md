# A failover in a store outage waits for the store

[Fixed](../leading-without-the-store.md) in 0.9.0. Admitted in the manual, and shown on real processes by an independent test: [its script](../../testing/known-bugs/scripts/fixed/known_storage_dies_in_store_outage.py). With the store down and a storage node dead,
every shuffled write gets 503 until the store is back. Nothing is lost, the wait ends by itself, and a region with a follower is spared. No fix was built.

**Cause.** A manifest keeps only the newest resend mark of each gateway. So a leader that logs a part of a replaced gateway process could apply it twice, over a later correction. It learns which are replaced from the manifest,
or [from the store's reservations](../lost-zone.md), and has neither.

| To end it | Why not |
| --- | --- |
| Wait until every part that the checkpoint can cover is past its 20 s | Showing a write once would then rest on clocks |
| Never forget a mark | Manifests would grow with each start of a gateway, and those of 0.5.0 have forgotten already |
| Take only parts that were never sent before | Sound. It needs a new kind of frame, and those in flight at the death must first end in 504 |
| Have the controller vouch, after a read of its log | Sound, unless that log was forced or restored. It needs new messages |

Either of the last two also takes a readable region from a leader that may only be paused, and leaves it unreadable for the whole outage.
