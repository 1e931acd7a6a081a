# A damaged manifest keeps the gateways unready for five minutes

Open. **Found by** an independent test of [671dcc54](one_unopened_region_unreadies_gateways.md), before which it lasted as long as the damage.

**How it shows.** The cluster restarts, and one region's manifest is cut short. The other regions take writes, and `/ready` answers 503 for about 305 s.

**Cause.** A gateway cannot tell a region that will never open from one that replays slowly, unless its topic is blocked.

**Not built.** The controller could tell gateways which regions have failed to open. A shorter wait would make them ready in the middle of a slow start.

**Test.** The script of this name.
