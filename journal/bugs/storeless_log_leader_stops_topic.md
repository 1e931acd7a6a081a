# A log leader without the store stopped its topic after a rolling restart

**Found by** an independent test of the log and the controller, on 0.7.0. One log leader could not use the object store, and its two followers were restarted in turn.
The topic then served nothing until the leader was killed, though all three replicas were in sync.

**Cause.** Once every other voter has restarted, `RollbackGuard` reads the store again before the topic serves, since they may have been rolled back. A replica that lacks this reading does not stand, but nothing made a leader step down.

**Fix.** A leader that has lacked the reading for a second hands over. Its followers have just started, so they have read the store. A follower that lacks the reading now says that it would not stand.
Otherwise each of the controller's tries to give it the lead back would pause writes for half a second.

**Rejected.** Both of these would avoid the pause, and weaken the check.

- Skipping the check on an established leader. One that slept through a later term is established too, and its followers may return on disks from its own term.
- Forgetting a restart once that peer is in sync. A peer on an old disk is in sync with such a leader.

A leader that reads again only to confirm that its log is behind hands over if that reading fails, but not if it is slow. Each successor would repeat it, and none would get as far as the complaint.

**Tests.** `RollbackTest.aLeaderWithoutTheStoreHandsOverOnceBothFollowersHaveRestarted` failed without the fix. `twoOldDisksBesideALeaderThatSleptAreHeld` passes before and after.
We also tried killing both followers at once in that test, and the topic stayed down. The test has no controller, and by our reading a node without the store accepts a new process only if [a common peer vouches for it](../node-identity.md). We left that check alone.

**Cost.** The topic pauses for a little over a second at the second restart.
