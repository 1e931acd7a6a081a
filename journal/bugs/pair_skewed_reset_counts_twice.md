# Skew made one reset count twice

**Found by** an independent test. An increase of 500 was 1,010,993.

**Cause.** Two resets were one only within three intervals.

**Fix** (457a3410). They are one if each is the other's nearest within 128 samples, and they overlap in time or fall from like values.

**Test.** `ReplicaChoiceTest.aResetCountsOnceAndTheIncreaseIsWholeAtAnySkew` knows the true counter. Of 2,000 histories each with up to 30, 60, 300 and 1,500 s of skew, 16, 166, 533 and 526 were wrong before, and none now.

**What failed.** A crash loop's resets fall from like values too (`two_real_resets_taken_for_one`). Nothing is passed over now where the replicas agree at the gap's edge. Two restarts within the skew still counted wrongly, so [another rule](skewed_double_restart_counts_twice.md) has replaced this one.
