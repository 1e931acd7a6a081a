# A short read of a pair showed a sample that a long one hid

- **Found by:** More rounds of `PairReadsTest.everyRangeShowsTheSamePointsBesideUnclaimedOnes`.
- **How it showed:** Among samples that 0.6.0 stored before its finalize, one beside a correction showed in a range of three intervals, and not in the whole series.
- **Cause:** A read takes a few samples of each copy from beyond its range. Of the unclaimed samples only corrections hide a claimed one, and the steps between corrections bear on that. The margin counted all unclaimed samples, so it could end before those corrections.
- **Fix:** Corrections are read like a copy, with neighbours of their own. A read of the whole series gives what it gave.
- **Test:** The same, with 240 rounds and a read in parts. Seen to fail without the fix.
- **Cost:** Where a series has claims and no corrections, one more pass over the reach. Margins now leave out their empty ends, which saves the pass that read those again. The test of short reads of a fast pair with claims took 36 s before, 115 s with the fix alone, and 25 s with both (one run each, on a busy machine).
