# A founder that died just before a split blocked it for good

Found by an independent test of the log.

**How it showed.** A log node died silently, and was chosen as one of a new topic's three founders. The split never ended, the other two were never ready, and flushes, backups and drains hung. The dead node could be forgotten, which mended nothing.

**Cause.** A topic's birth needed an answer from all three founders, and only a leader can change members. The controller saw no members at all in the unborn topic.

**Fix** (4c501275). After 5 s, two founders that have synced their empty logs store the birth as a pair, with the silent one as the learner. That is the state of any topic after a demotion, so the usual promotion or repair follows. No quorum is weaker: nothing is logged before a birth, the store takes only one, and a pair commits on both disks. The controller counts the founders as an unborn topic's members (097637ca). The topics that a cluster is formatted with still wait for all three.

The first plan was for the controller to name other founders in the settings. It was dropped on paper: a replica could ask one set of founders and store the birth of another, and log nodes of 0.5.0 do not take in such a change.

**Test.** `MembershipTest.anAddedTopicIsBornWithoutADeadFounderAndGetsAThirdVoterLater`, which failed without the fix.

**Cost.** Such a topic has two copies until the third node is back or replaced. There is no new format or message. One of the two must run 0.6.0.

**What is left.** By the code, a founder that dies after the birth is stored with three voters, and before the other two have recovered, still stops the topic until it returns. That takes under a second, and is `known_log_restart_soon_after_death`: a recovery asks every stored voter.
