# Two storage nodes that died together left harmless regions held

**How it showed.** With `--followers 1`, two of three storage nodes died at once. The 4 to 7 of 24 regions that had both were held, and stayed unreadable on the healthy node.

**Cause.** The first death made the follower the leader, though it was dead too. `Quarantine` then counted its death as a second leader's crash during the replay, from its last report, which said that it followed.

**Fix.** A death counts only if the node had reported that it was loading, opening or leading the region. Asking whether it was heard after the order was not chosen: a heartbeat can cross the order.

**Test.** `QuarantineTest.aLeaderAndItsFollowerThatDieTogetherHaveNothingHeld`, which failed without the fix.

**Left,** by reading. A follower that has yet to catch up reports the same phase as a leader that loads, so its death still counts. So does that of a node which did open the region and died a moment later for a reason of its own.
