# A pair's delayed marker hid newer points

**Found by** an independent test. A cached sum was 100, and a fresh one 99.

**Cause.** A marker that waited for the other replica was moved past points with no label. The cache was right.

**Fix** (457a3410). It is dropped if any copy has a sample before its new time.

**Test.** `ReplicaChoiceTest.aDelayedMarkerEndsNoSeriesThatHasGoneOn`.
