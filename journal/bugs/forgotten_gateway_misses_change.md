# A change did not wait for a gateway that had been forgotten

Found by an independent test of the [lease on the settings](cut_storage_drops_backfill.md).

**How it showed.** A gateway that was only cut from the controller was forgotten. For up to a second after `max_future` was raised, it refused good points with 400.

**Cause.** A change outwaited the leases of listed nodes alone, while the witnesses renew anybody's.

**Fix** (d113b881). It outwaits those of all nodes on record.

**Test.** `CutOffNodesTest.aChangeOutwaitsTheLeaseOfAGatewayThatWasForgotten`, which failed without the fix.

**Cost.** Once a gateway or storage node has been forgotten, every change of settings takes 5 s, unless that node returns. With
`--followers`, a forgotten storage node does the same to deletes. Having the witnesses refuse such a node would not do, since it can renew from the store.
