# An idle topic stopped waiting for the topic that would have exposed its old disks

Suspected in [the fix before it](known_idle_topic_serves_from_old_disks.md), and shown on real processes while it was being fixed. The log nodes started on old directories, and the store took 9 s to list the busy topic's manifests.
The idle topic took a write. With the latest directories back, every topic on those nodes was blocked until one was forced.

**Cause.** `Neighbours` waited 5 s for a topic that was not yet judged, whatever it lacked. A voter that died before the busy topic had recovered had the same effect.

**Fix** (12abc860). A neighbour that waits for a voter's answer or for the store is awaited without limit, and the idle topic names it. The 5 s remain for one that has its answers and is held up otherwise, as by a full disk or a malformed note.

**Test.** `WitnessesTest.anIdleTopicWaitsForAVoterThatDiesBeforeTheBusyOneHasRecovered` failed without the fix. The slow listing is shown only by the script.

**Cost.** After a whole start, one topic that waits for a dead voter, or whose keys the store will not list, holds up the others on the same three nodes. That ends when the voter or the store is back.
