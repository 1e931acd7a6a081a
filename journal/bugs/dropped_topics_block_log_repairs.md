# Dropped topics stopped log drains and repairs

Found by an independent test.

**How it showed.** Splits dropped four topics while their replicas moved to one spare. That spare then got no more, so a drain never ended, and a dead node's topics stayed at two copies, until the controller restarted.

**Cause.** `TopicKeeper` kept a goal until it was met. A dropped topic has no voters, so its goal never was, and counted for good against its nodes' limit of copies at once. One such goal also stopped all evening out of leaders.

**Fix** (097637ca). A goal ends with its topic.

**Test.** `TopicKeeperTest.topicsThatAreDroppedAsTheyMoveHoldUpNoOthers`, which failed without the fix.

**Cost.** None.
