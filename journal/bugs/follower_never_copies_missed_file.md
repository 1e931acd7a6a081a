# A follower never got a file that an outage had withheld

**Found by** an independent test of store outages. The outage began between its fetch of a manifest and that of the new file. After a failover, rules got 503.

**Cause.** A failed warming waited for the next manifest, and `PeerCopies` served only regions that lacked a manifest or table.

**Fix.** A follower whose warming has failed or stalled copies from its leader too, until it has all that the leader's cache has.

**Test.** `WarmMoveTest.aFollowerGetsFromItsLeaderTheFileThatTheStoreDidNotGive`.
