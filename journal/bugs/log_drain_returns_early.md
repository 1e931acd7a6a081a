# A log drain returned before the removal was stored

Found by an independent test of the log and the write path.

**How it showed.** The store failed just as a drained node's removal was to be stored. The drain succeeded and the node was stopped. The removal was then called off, and a replica that restarted waited for the retired node for good.

**Cause.** Replicas reported the membership in their log. A removal counts only once it is in the store.

**Fix** (097637ca). A replica also reports who is `leaving`: members in the store that its log has left out. The controller counts those as held, for drains, `forget` and `/admin/nodes`.

Reporting the stored membership in place of the logged one was the first idea. It was not tried, since the same list chooses the witnesses of the settings' leases and tells the controller how far a change has come.

**Test.** `MembershipTest.aRemovedVoterIsReportedUntilItsRemovalIsStored` and `TopicKeeperTest.aDrainWaitsUntilEachRemovalIsStored`. Both failed without the fix.

**Cost.** A new field in a heartbeat. A drain takes one put and one reading of the store longer, and waits out an outage. A topic's leader or a controller of 0.5.0 still ends it early.
