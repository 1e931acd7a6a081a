Superseded: it no longer arises, since [no node runs beside 0.5.0](../old-releases.md).

# Open: a pair is counted twice while gateways of both releases run

**Found by** the work on [the wider bug](pair_counted_twice_in_upgrade.md), as what is left of it. One replica wrote through a gateway of 0.5.0, and the other through a new one. 8 scrapes counted as 16.

**Cause.** The old gateway stores a sample with no claim. And since the new one takes no part in its election, it stores both replicas' samples when it gets both.

**No read can be right.** Let the store have claimed samples of a at 0, 30, 60 s, and unclaimed ones at 15, 45, 75 s.

- They may be a pair that scrapes every 30 s, with b on the old gateway. Then half must be hidden.
- They may be a alone, scraping every 15 s through a balancer that takes the gateways in turn. Then all must show, as 0.5.0 alone would have shown them.

A sender with uneven times gives the same for any other offset. So unclaimed points hide no claimed one, which `PairReadsTest.scrapesThroughOldGatewaysHideNoneThroughANewOne` holds to. The error is then a sample too many, never one lost.

Only the writers could tell the two apart, if new gateways went on with 0.5.0's election and left the standby's samples out. That is the mechanism that [lost acknowledged samples](../ha-pairs-at-read-time.md), so it was not built.

**Attempt** (1becb845). Unclaimed points hid claimed ones where the two kept one interval with a plain shift. That [hid a lone sender's samples](lone_replica_hidden_behind_balancer.md), so 963ad383 took it out,
and the script shows the bug again.

**What users can do.** Stop one replica's remote write from before the first gateway is upgraded until the finalize.
