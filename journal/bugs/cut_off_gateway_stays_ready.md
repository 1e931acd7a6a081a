# Open: a gateway that is cut off stays ready

Found by an independent test of 0.9.0 on real processes.

**Trigger.** One fault (a gateway is cut off from the other nodes, but reaches its clients and the object store).

**How it showed.** It fails every write (42 of 42 from 20 to 45 s) and answers `/ready` with 200 throughout. Behind a balancer, its share of all writes and reads fails for as long as the cut lasts. The same shows in `cut_zone_takes_every_region`.

**Cause.** `GatewayNode.ready` is `serves() && lease.held() && !link.cutOff()`. `cutOff` is set only by the controller's `RollCallMessage.CutOff`, which cannot arrive, and the lease is renewed from the object store.

**Not yet tried.** A gateway that has no controller, and has itself missed over a third of the leaders for some seconds, turns unready.

**Test.** The script of this name, which is expected to fail.
