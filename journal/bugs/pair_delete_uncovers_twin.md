Superseded by [one rule that goes by timestamps](../ha-pairs-by-timestamps.md).

# Deleting a pair's sample uncovered its twin

**Found by** an independent test of [e830f3ce](../ha-pairs-at-read-time.md), which brought it. The replicas scraped 3 s apart. One bad sample was deleted and purged by the
time that an export showed, and the other replica's reading of it then showed, 3 s later.

**Cause.** A delete took its own range from both copies. The hole was then a gap, and the twin lay outside the range.

**No reader can mend it.** After the purge the files are, point for point, those of a pair whose first replica missed that scrape, and there the twin must show.
Widening the range would take samples that did show, where the second replica fills a gap beside it. So the delete must find the twins while it still can.

**Fix** (0b6a381d, and "Void the twins of what a delete takes"). Before a region stores the manifest that first has a delete with a bound, `TwinSearch` looks at both ends of the range. A hidden sample outside it is a twin if it and
the outermost shown sample inside are each the other's nearest. The twins are overwritten by a small file of *voids*, which reads take for no point. The same manifest lists that file, so
followers, moves, splits and backups get both or neither.

**Tests.** `PairReadsTest.aDeleteTakesWhatShowedInItsRangeAndUncoversNothing` has twins on either side, midway and of slow polls, and fills beside the range that must stay. The simulator's
`PairsTest.aDeletedScrapeIsGoneFromBothReplicasThoughTheStoreFailsOrALeaderDies` goes through checkpoints and a purge. Both failed without the fix. The script holds with and without its control.

**Cost.** Only in a cluster that has ever had a replica label: a delete with a bound reads the files within 38 hours of each end, and the region's next checkpoint waits for that.
A delete of 2,000 pairs took 0.9 s, against 0.3 s, in one run each on a busy machine. If a file there is damaged or missing, the delete goes on without the search, and logs it.

**What is left.** A purge at first [left the twin and its void](pair_void_outlives_purge.md).
A restore that applies a later delete to an older backup does not look for twins. The manual says to widen an erasure by half an interval.

**Set aside on paper.** Leaving a placeholder for each deleted sample at an edge needs no search, but would keep the labels of a series that was erased up to "now".
