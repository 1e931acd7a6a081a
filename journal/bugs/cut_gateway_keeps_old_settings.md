# A gateway that was cut from the controller served by replaced settings

Found by an independent test of the cluster under faults.

**How it showed.** With one link cut, the lookback and the retention were lengthened through another gateway. The cut one stayed ready,
gave a sum of 1 for 2, and refused a point within retention with 400. It also went on leaving out a standby's samples after
`replica-label none`.

**Cause.** A change passed over nodes that the controller called down, and a node read the settings from the store only once.

**Fix** (d0fa025f). The [lease on the settings](cut_storage_drops_backfill.md), whose designs and cost are told there. The cut gateway
learns of the change from the log nodes or the store, and goes on serving. If it reaches neither, it is not ready and answers 503 by
the time that the change succeeds. The lease is checked before a write is parsed, so it covers retention, `max_future`, the tokens' limits
and the replica label alike.

**Test.** `CutOffNodesTest`, with five kinds of cut. All five failed without the fix.

**Cost.** A change takes 5 s while a gateway is down.
