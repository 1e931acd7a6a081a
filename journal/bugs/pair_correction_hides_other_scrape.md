# A correction hid another scrape

**Found by** an independent check of clients' records. The first replica was sparse there.

**Cause.** Its samples were judged against the correction by its own long steps.

**Fix** (457a3410). The quickest of all replicas gives that interval.

**Test.** `ReplicaChoiceTest.aCorrectionHidesNoOtherScrapeOfASparseFirstReplica`.
