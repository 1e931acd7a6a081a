# A damaged manifest kept the gateways unready for five minutes

**Found by** an independent test of [671dcc54](one_unopened_region_unreadies_gateways.md), before which it lasted as long as the damage.

**How it shows.** The cluster restarts, and one region's manifest is cut short. The other regions take writes, and `/ready` answers 503 for about 305 s.

**Cause.** A gateway cannot tell a region that will never open from one that replays slowly, unless its topic is blocked.

**Fix.** The storage node reports a manifest that is missing or malformed, and the controller tells the gateways as it does of a blocked topic. They wait 30 s, and their errors and `skerry status` name the cause.
A shorter wait for every region was not chosen: it would make them ready in the middle of a slow start.

**Test.** `UnopenedRegionsTest.soDoesALostManifest`, which failed without the fix. The script held with it.
