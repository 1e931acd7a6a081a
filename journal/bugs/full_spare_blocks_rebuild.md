# A replica was rebuilt on a full spare for ever

Found by an independent test of the log.

**How it showed.** A log node died beside two spares, one with a full disk. The controller chose that one and waited for good, with the topic at two copies.

**Cause.** Log nodes did not tell the controller of their room, and a goal was kept however long it took.

**Fix** (f4e500de). A log node reports whether it is under the two reserves at which it admits no writes. Such a node comes last, even after a worse zone, for repairs, drains and new topics, and gets no replica to even out. One that has been so for `--replace-log-after` and does not vote yet gives way to a spare with room.

Dropping the goal is not enough for that. Once the dead voter is demoted, the learner stands in for it among the replicas, and nothing looks amiss. So the full learner is itself a reason for a repair. It is still used if there is no other, since a low disk may hold the copy.

**Test.** `TopicKeeperTest.aFullSpareIsPassedOverEvenForAWorseZone` and `aLearnerWithNoRoomGivesWayToASpareThatComesLater`. Both failed without the fix. The choice of a new topic's nodes has no test of its own.

**Cost.** A new field in a heartbeat. Nodes of 0.5.0 count as having room.

**What was left,** and is fixed since: [the promotion of a full learner](full_learner_is_promoted.md), and [a drain whose only spare is full](log_drain_onto_full_spare_hangs.md).
