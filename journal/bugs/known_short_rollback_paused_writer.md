# A late witness did not stop a topic that had been rolled back

Admitted in part in the manual, and shown on real processes by an independent test.

**How it showed.** All log disks went back by a second while the region's leader was paused. The region failed over and took one more write. Reads lacked an acknowledged point, even after the old leader woke.

**Cause.** The gateway was not asked, so the topic went on. And a sighting was compared by epoch and sequence, so one write of the next epoch at the same sequence hid the lost one.

**Fix** (5aaa3db6). Witnesses testify to the term and index of their commits, which no later write can stand in for, and gateways are witnesses.
[The fuller account](known_short_rollback_restarted_writer.md) has the design and its cost.

**Test.** `WitnessesTest.aLateWitnessStopsATopicThatHasGoneFurtherSinceAndItsProofOutlivesIt`, which fails without the fix.

**Not done.** To serve no region whose owner is unheard would stop a healthy cluster whenever a storage node stays down after a loss of power.
