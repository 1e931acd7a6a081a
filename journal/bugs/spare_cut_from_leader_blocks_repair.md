# A spare that was cut off from the leader blocked a topic's repair

**Found by** an independent test of the suspected bugs. 0.7.0 has it too.

**How it showed.** A follower died, and the link from the leader to the chosen spare dropped packets. The topic stayed at two copies, though another spare was well.

**Cause.** `TopicKeeper` gave a newcomer up only for want of room or of the store. It was not told that the leader could not reach one.

**Fix.** A leader reports a learner that does not answer. After `--replace-log-after`, and at least 10 s, the controller takes another spare if there is one, and avoids that node until the topic is whole, or for about 5 minutes.

**Test.** `CutLogNodeTest.soItIsThoughOneSpareIsCutOffFromTheLeader`, which failed without the fix.

**Cost.** A field in a replica's status. A demoted voter that is cut off from its leader for that long is replaced too.

**A lead.** In the simulator, with a spare cut off from the other three log nodes, a restarted one led none of six topics after 80 s. Letting `TopicKeeper.settled` ignore a silent learner changed nothing. No control was run, and the cause is unknown.
