# A store that refused puts cost a topic a voter

**Found by** an independent test of the log. A log node stalled for 4 s and was demoted for good. When another died, two sound replicas took no write.

**Cause.** A reading of the store was taken as proof that a change of members could be stored. The logged pair counts at once, and only a put can call it off.

**Fix.** A leader also needs a put of its node's probe to have succeeded in the last 2 s. That runs beside the reading, at most twice a second, and only while a voter is failing or to be replaced. A leader whose probes keep failing says so, and the controller has another lead. A store that begins to refuse within those 2 s can still leave a pair, as an outage can.

**Test.** `DemotionTest.nobodyIsDemotedWhileTheObjectStoreRefusesPuts`, with good, old and empty disks.

An independent check found that a dead voter is replaced in 40 s with puts of 2.6 s, as in 0.9.0. `aDemotionThatWasNeverStoredIsCalledOff` is as strict as before: only the probe now passes, which its demotion needs.
