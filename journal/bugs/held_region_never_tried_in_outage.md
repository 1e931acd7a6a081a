# Open: a held region is not tried in a store outage

Found by an independent test of 0.9.0 on real processes.

**Trigger.** Several (a store outage, and three quick crashes of one storage node).

**How it showed.** They stay `held` on other nodes until the store returns (five minutes in one run). Every read of the fleet fails. `status` says "It is tried again by itself".

**Cause.** `Quarantine.startTrials` uses only `usable` nodes, and in an outage all are `sick`. `Moves.takenOver` and `RegionKeeper.keepFollowers` also drop a held region's former leader, which alone has its manifest.

**Not yet tried.** While the store seems away, remember that node and run the trial there.

**Test.** The script of this name, which is expected to fail.
