# Deleting the last rolled-up bucket uncovered a twin

**Found by** an independent test of the fixes for HA pairs. 0.7.0 has it too.

**Cause.** A rollup notes which raw samples after its end must stay hidden. The delete took that note, and the [search for twins](pair_twin_uncovered.md) saw only raw copies.
A delete that ended just before the note left both, and with them the labels of a series with no points.

**Fix.** The search reads the notes of each bucket that the delete cuts. The rewrite takes them, the samples that they hide, and a third replica's twins of those.

**Cost.** In a cluster with rollups, the search reads up to one bucket further at each end.

**Test.** `WholeBucketsTest.theTwinsOfADeletedBucketGoWithIt`.
