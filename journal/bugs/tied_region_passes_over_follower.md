# In a store outage a tied region fails over past its follower

[Fixed](../leading-without-the-store.md) in 0.9.0. **Found by** an independent test of [37edf742](late_killer_hides_behind_neighbour.md), which caused it.

**How it shows.** Two regions were on each of six leaders that died, and have the same follower. The last death comes as the store goes down. One goes to a node that cannot open it, and its writes get 503 until the store is back.

**Cause.** Tied regions are parted at the failover. No node is sick yet at that moment, and nothing moves the region afterwards.

**Why the fix stays.** This takes many deaths in a row and an outage at the last. Without the fix, one region could go on killing nodes with no other fault.

**Not tried.** Parting them by an ordinary move, once both are served on their follower.

**Test.** The script of this name.
