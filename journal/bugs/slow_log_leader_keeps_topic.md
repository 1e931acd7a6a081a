# A log leader on a slow link kept its topic

**Found by** an independent test, as a regression from dc91e5b1. The leader's outgoing link fell to 10 Mbit/s under a plain load. Writes paused for 15 to 28 s and got 503 or 504, and the leader stayed. 0.5.0 replaced it in a second.

**Cause.** `Silence` excused a leader whose connection was busy, at any rate. That was meant for [a large entry on links that are all slow](large_write_stops_topic.md), where each new leader would be deposed in turn.
From one connection, a follower cannot tell the two cases apart.

**Fix** (06cd9d09). `LinkRates` counts the bytes that arrive from each leader. Once a busy leader has fallen about 4 MB short of 20 Mbit/s, the follower no longer defends it in a pre-vote, and times its own link to another member:
it sends as padding what the leader takes 1.6 s over. If that is answered in a quarter of the time, it stands. So an election needs both followers to find the leader slow, and proof that a better link exists.
A follower whose own link is the slow one is refused by the other. One trial serves all the topics of a node, and the pause after a failed one doubles from 3 s to 48 s.

**What failed.** The first version had no trial. It deposed any leader under 20 Mbit/s, and bore with the successor if that was as slow. The script held, but `SlowLinksTest` failed: on links that are all slow,
the one needless election turned a write that would have been stored into a 504. No fixed rate or time serves, since that test's links are about as slow as this bug's. Judging at the leader was dropped on paper: its hand-over would queue behind the same backlog.

**Tests.** `SlowVotersTest.aLeaderOnASlowLinkIsReplaced` and `aSuccessorWhoseOwnLinkSlowsLaterIsReplacedToo` failed without the fix. Two more cases there guard against needless elections.
The script now shows a pause of 2 s and only 204s. A request of 33.4 MB on links of 50 Mbit/s got 204 in 19.2 s with no election, against 20.1 s before.
One run of the first version, on a very busy machine, got 504 for that request, also with no election: it has only 2 s to spare.

**Cost.** Two new kinds of message, which earlier releases drop. A trial puts up to 4 MB on a link, and only while a leader trickles. Each read of a socket adds to a counter.

**What is left.** A leader that is saturated at over 20 Mbit/s to each follower stays, as does the slow leader of a pair with no running learner.
