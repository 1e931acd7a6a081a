# A delete by a label that 0.6.0 had ended took both replicas

**Found by** an independent test. `{replica!="a"}` left nothing.

**Cause.** 0.6.0 noted no former names.

**Fix** (8c93e8bd). In a cluster that began before level 4, the gateway lists the replicas of the selected series that lack the matcher's label, and refuses if the matcher rejects one. `{replica=""}` still passes, since it cannot be told from `{env=""}`.

**Test.** `PairCopiesTest.aDeleteByALabelThatWasNeverNotedSparesTheReplicaThatItNames`. The script upgrades straight from 0.6.0, which this release cannot do.
