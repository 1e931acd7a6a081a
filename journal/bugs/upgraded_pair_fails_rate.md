# One void of 0.8.0 failed every rate

**Found by** an independent test of HA pairs and the upgrade. Each `rate` over the scrape got 503, and the region's rollups stopped.

**Cause.** A resend by the second replica had replaced a correction, so it showed at the very time of the first's void. It was taken for a sample in a gap, of which -1 further samples lay ahead.

**Fix.** Such a sample lies in no gap, and takes no other value. It [stands in](../corrections-and-skew.md) for the void. That costs nothing.

**Test.** `ReplicaChoiceTest.aSampleThatShowsInPlaceOfAVoidIsJudgedAfterARestart`.

An independent check found the adapted script as strict: it only passes through a finalized 0.9.0, and its verdict is unchanged.
