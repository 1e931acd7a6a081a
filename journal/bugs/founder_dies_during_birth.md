# A founder that died while a topic's birth was being stored stopped it for good

**Found by** an independent test. A split added a topic, and a founder was killed after it had answered the other two. The birth named all three as voters. The split never ended, and flushes gave no answer.

**Cause.** On reading the birth, each founder began an ordinary recovery, which asks every stored voter.

**Fix** (953ffd0a). That recovery asks nobody, if the replica has been running since before the birth and its log is empty. Witnesses exist to tell a replica what its earlier runs promised.
No run votes or acknowledges until it has read of the birth, and this run has read the store after those ended and found none. So they promised nothing.
A paused twin is no exception: a reading that shows it the birth also shows it its successor, and it ends. The two founders elect a leader under the three stored voters, and demote the third as usual.

The finder proposed to let old answers expire before a birth. That would have left the moment between the put and the recovery, so it was not built.

**Test.** `MembershipTest.anAddedTopicStartsThoughAFounderDiesWhileItsBirthIsBeingStored` failed without the fix. Its first draft passed without it, since a put that the simulated store fails may still land. The script held in 10 of 11 runs, and in one with `--outage`.
In the other run the split ended and the flush returned, but one log node was unready at the script's last look. Its logs were not kept, and eight more runs did not repeat it.
It may have been taking over the dead founder's copy just then. That is a guess.

**Cost.** None in formats or messages. Both surviving founders must run 0.6.0. The topics that a cluster is formatted with still wait for all three, and a founder that restarts at that moment is [an ordinary restart](known_log_restart_soon_after_death.md).

An independent test then ran it 8 times with no failure, and saw the stand-in catch up for half a second, about a second before the script's single look at `/ready`. So that run was very likely the script's own race.
