# A cut between the controller and a log leader never healed

**Found by** an independent test of the log and the controller, on 0.7.0. The active controller's link to a log node was cut. That node led three topics, but not topic 0.
Writes went on, yet a flush had no answer after 45 s, and `status` said that the log had lost its quorum.

**Cause.** The controller called the node down, while it kept its followers and its lead. `TopicKeeper` skipped topics with no leader that it heard, and `Topics` called them blocked. Only a stall of topic 0 makes a standby step in.

**Fix.** The followers already say whether they hear a leader. If all other voters do, while that leader counts as down, the topic is not blocked. After three reviews in that state, a second apart, the controller has a follower take the lead, as it does from a slow node.
That is an ordinary election. The followers take turns if it fails.

**Test.** `CutLogNodeTest.aLeaderThatTheControllerCannotReachIsReplacedAndIsNoOutage` failed without the fix.

**Cost.** One election for each such topic. The node still counts as down, so a spare takes its replicas after `--replace-log-after`.
