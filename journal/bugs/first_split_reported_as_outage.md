# A topic's hand-over was reported as an outage

**Found by** an independent test. At a healthy cluster's first split, `status` and the console said for up to a second that the writes and reads of the new topic were blocked. The same came some seconds after a log node's restart.

**Cause.** At both times the controller moves a topic's lead to the node that it has planned. Between the old leader's last status and the new one's word that it serves, no replica was known to serve, and that alone made a topic blocked.

**Fix.** A topic that the controller saw serving in the last 3 s is not called blocked, unless it lacks a quorum of live voters. A dead leader is listed as a node that is down meanwhile, and no longer as a lost quorum.

**Tests.** `TopicKeeperTest.aHandOverIsNoOutageUnlessItLasts` failed without the fix, and so did seed 32 of `NewTopicTest.itsFirstElectionIsNoOutage`.

**Cost.** A topic that stops although a quorum is up is reported up to 3 s later.
