# An old recovery gave up later writes

**Found by.** An independent test, on real processes of 0.7.0.

**How it showed.** A forced recovery lost nothing. Later the table was away for 10 s during a failover, and 4,000 of 6,000 points were gone for good. Half of those were acknowledged after the recovery.

**Cause.** The replay asked only whether the first unflushed entry was waived, and then gave up the table for all entries.

**Fix.** b5f0dcf1. The recovery records which tables it found lost. A leader gives up only those, and only if no later entry uses the table (`TableLoss`). See [the design](../tables-are-data.md).

**Test.** `TableTest.aRecoveryGivesUpNeitherASoundTableNorLaterWrites` and `entriesThatDoNotUseALostTableDoNotWaitForIt`.

**Cost.** A leader without its table reads a page or so of the log at each try.

**Not built.** To require that the waiver cover all inherited entries would stop the region again if its first leader died before a flush.
