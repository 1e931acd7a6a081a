# A cluster's first split was reported as an outage

Found by an independent test of the console. It also failed `ConsoleTest.aFirstSplitIsNoOutageAndIsListed` once, on a loaded machine.

**How it showed.** For up to half a second `/admin/problems` called the new topic's regions blocked, though every write was taken.

**Cause.** The controller opens a new topic's regions once all its voters are in step. Until the first leader has committed the membership, replicas name no
voters, and "all of none" was true. So regions opened during the first election, and from then on the topic counted as in use. This also defeated the purpose of the wait,
which is that the topic can survive one death.

**Fix** (ed22081c, 953d8743). The topic must serve, and the founders stand in for an empty list of voters.

**Test.** `NewTopicTest.itsFirstElectionIsNoOutage`: 40 seeds with slow log disks. The first fails without the fix.

**Cost.** A first split takes as much longer as that election. Its parent takes writes meanwhile.

**Wrong guesses.** First, a change of leader, which would have called for a grace period. The replicas' own words showed the first election. Then, followers that were in step
before their leader served. ed22081c was written for that, passed its test for the other reason, and broke `SplitPolicyTest`, whose model has no log nodes. Moving the condition
inside the loop over voters made the new test fail again, and that showed the list to be empty.

An independent check found that `NewTopicTest.itsFirstElectionIsNoOutage` rightly allows "One more failure" after a slow disk is named, and made it require that the warning names the slow node. The first election is not its cause: a leader that is handed a topic reports before its followers have answered, so `status` warns for up to about 2 s, in the simulator also after a routine hand-over.
