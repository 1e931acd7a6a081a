# One rollback had two complaints, and a test knew one

Found by CI on a fresh clone of 0.9.0, in `RunbookTest.logDirectoriesOlderThanTheStore`.

**How it showed.** The test puts all three log nodes back on older directories, and expects "its log is behind the object store". Once it got "every replica's disk is older than the last change of members".

**Cause.** A replica that is silent or lags for 2 s is demoted, and the store records the new members. On a busy machine that happens at an ordinary restart, since two nodes can serve before the third JVM is up. It is the designed behaviour. The rolled-back replicas then stop in `Recovery`, which compares them with the members' record, before `RollbackGuard` compares them with the manifests. Both mean that the store proves a rollback, and the runbook had one row and one remedy for both texts. That run's logs were not kept, so why its replica was slow is inferred; the text has no other source.

**Fix.** One condition has one name. Both complaints begin with "its log is behind the object store", and then say what the store holds. No assertion of the test changed.

**Test.** It now also runs with a replica that is killed and demoted before the flush. That case gives CI's failure every time without the fix, and shows that the forced recovery works with two voters and a learner.

**Other tests that roll disks back.** `writesOfAnotherHistoryAreExportedAndNotReplayed` takes the members' record back with the disks. `rolled_back_topic_stops_sound_ones` judges only a topic on its latest disks. `AlertsFireTest.forALogThatIsRolledBack` waits for a leader that is behind, and after a demotion there would be none. It now takes the record back too.

An independent check found both changed tests as strict: their assertions are the same, and the rollback with a later record of members has a case of its own.
