# A delete beside rollups left a stale marker

**Found by** an independent test of rollups of 0.9.0.

**How it showed.** A pair went stale just after its last bucket. A delete that began at the bucket's end left the marker, and `restore --match` then refused the range as not empty.

**Cause.** The bucket stores a note of that marker at its own times, which lie before the range. A delete took only the notes of buckets that it deleted.

**Fix.** `CutBuckets` also takes each note of a marker in the range, in the rewrite that a bounded delete of a pair already makes.

**Not chosen.** Taking the notes that hide a sample in the range too. They show nothing, and without them a restore of the range would count that scrape twice.

**Test.** `PairRemovalsTest.aMarkerThatTheLastBucketNotesGoesIfItLiesInTheRange`.
