# Open: one death topples nodes with very many regions

Found by an independent test of 0.9.0 on real processes.

**Trigger.** One fault, at ten times the brief's regions (far past docs/sizing.md; `up` allows 1,000,000).

**How it showed.** Four storage nodes lead 120,000 regions at 100,000 points/s. One is killed. The others fall silent as they take over, are called down, and pass the regions round. Regions get held, and writes stopped for 35 to 64 s. One run recovered in 7 s. One cold start never got ready.

**Cause.** Stack samples show `LogClient.testimony` holding the loop. It walks all regions for each summons, and 600 topics' replicas each repeat theirs (`Witnesses.summon`). The first stall was not sampled.

**Not yet tried.** Index sightings and writers by topic; take over in slices.

**Test.** The script of this name, which is expected to fail.
