# A sound log disk that failed to open once counted as empty

**Found by** an independent test of f93f1009, the second attempt at [the unreadable sector](unreadable_sector_stops_log.md), which caused it. No release had it.

**How it showed.** All log nodes restarted. One follower had died a moment earlier, and the other came back on an old disk. The leader's disk was whole, but read-only for its first start. A passing `EIO` did the same.
With a new gateway directory, the two stale nodes served, and 5 of 6 acknowledged points were gone. With the old directory the topic stopped, and stayed so after the sound node was back.

**Cause.** After any `IOException` at its start, the node told its recovering peers that its log was empty. Recovery tolerates one disk that has forgotten writes, and this answer made a second.
The wrong guess was that an answer is harmless as long as no file is touched.

**Fix.** The change is undone. A node that cannot load its disk answers nobody, so its peers wait.

**Cost.** After a crash of all three nodes, one unreadable sector stops the topic again, until an operator empties that node's directory.

**Test.** `RegroupTest.restartedPeersWaitForANodeThatCannotReadItsDisk`.
