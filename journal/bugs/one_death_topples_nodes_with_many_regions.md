# Open: one death topples nodes with very many regions

Found by an independent test of 0.9.0 on real processes.

**Trigger.** One fault, at ten times the brief's regions (far past docs/sizing.md; `up` allows 1,000,000).

**How it showed.** Four storage nodes lead 120,000 regions at 100,000 points/s. One is killed. The others fall silent as they take over, are called down, and pass the regions round. Regions get held, and writes stopped for 35 to 64 s. One run recovered in 7 s. One cold start never got ready.

**Cause.** Stack samples show `LogClient.testimony` holding the loop. It walks all regions for each summons, and 600 topics' replicas each repeat theirs (`Witnesses.summon`). The first stall was not sampled.

**Partly fixed.** [Six loops were bounded](../control-in-large-faults.md#120000-regions-on-four-nodes). With only the first, a healthy node was called down, the controller was replaced, and writes stopped for 60 s. With five, no healthy node was called down, but a write still waited 26 s. These were single runs, on cores that were shared at a load of about 90.

**What is left.** `Governor.review` looks at all of a node's regions in one turn, and took 28 to 35% of the heirs' loops. The gateway's sweep of open parts took a third of its loop.

**Test.** The script of this name, which is expected to fail.
