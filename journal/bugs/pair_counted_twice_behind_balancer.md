Superseded: it no longer arises, since [no node runs beside 0.5.0](../old-releases.md).

# Open: a pair counts too often behind a balancer over gateways of both releases

**Found by** an independent test. Each replica's requests went to a gateway of 0.5.0 and a new one in turn. After the finalize 20 scrapes counted as 30, and a rate of 1 read as 34,263.
Its script shows it. It is [the old gateway's bug](pair_counted_twice_by_old_gateway.md) in another shape.

**Cause.** The old gateway takes the replica label off and writes no claim, so no other node learns whose a sample is.

**Why no fix is safe.** Whatever a pair sends through the old gateway, the claimed replica could have sent too, with the same times and values. The two histories leave the same store.
The first must hide those points or their twins, and the second must show all. Each way round that fails:

- A guess from times was built in 1becb845, and [hid a lone sender's samples](lone_replica_hidden_behind_balancer.md). It did not mend this case either.
- 0.5.0's messages between gateways name a target's elected replica and a few times, not the sender of each sample.
- New gateways could join 0.5.0's election, or pass a pair's writes to an old gateway. But the election [loses acknowledged samples when its gateway is restarted](old_gateway_fails_standby_beside_new.md), which an upgrade does.

**What users can do.** Stop one replica's remote write from before the first gateway is upgraded until the finalize.
