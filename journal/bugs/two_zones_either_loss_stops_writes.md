# With two zones and a spare, the loss of either zone stopped writes

**Found by** an independent test of the manual. A split put two replicas of its new topic in the smaller zone, while topic 0 had two in the other.

**Cause.** A tie between zones went to the node with the fewest replicas, which is the spare.

**Fix.** Founders, repairs and balancing share `Topics.crowding`: a zone that must have two replicas is best the one that has two of topic 0. Topics that are placed otherwise move by themselves. The spare then takes less of the load.

**Test.** `TopicKeeperTest.withTwoZonesEveryTopicHasItsSecondReplicaInTheSameOne`.

An independent check upgraded such a cluster from 0.9.0 under load, with one log disk emptied. The topic moved, and the loss of the smaller zone then stopped nothing and lost none of 10,592 points.
