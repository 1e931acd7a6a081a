Its fix was replaced in 0.9.0 by [the fixed rank](../rank-of-copies.md).

# A pair's correction of an unmarked point never showed

**Found by** an independent test of [e830f3ce](../ha-pairs-at-read-time.md), which brought it. A point was stored by 0.5.0, or put back by `restore --match`.
Both replicas then wrote another value for that time and got 204, and reads still showed the first.

**Cause.** The choice put unmarked points first, whatever the order of the writes. Letting the marked one win would only turn the bug round, so the order is needed.
It is known between sources and within a buffer, but a file holds the copies as separate series.

**Fix** (0b6a381d). Between an unmarked point and a replica's of the same time, the last write wins, as within one key. `Copies` applies that to reads. Flushes and merges apply it
for good through `Overwritten`, since the order ends with them. A replica's point that loses is dropped. An unmarked one that loses becomes a *void*, a NaN in whose place the replica's point shows.

**Test.** `PairReadsTest.theLastWriteWinsBetweenAPairAndPointsWithNoMark` writes four rounds in turn, with every pattern of flushes, and then merges. All 16 cases failed without the fix.
The script holds with and without its control, and with `--upgrade`.

**Cost.** A flush or merge that has marked keys first lists its series once more, and such a merge holds all its inputs' indexes meanwhile. Points are read only where a series has both kinds.
A flush that finds losers codes its file twice, and a merge holds an entry for each run of them. None of that was measured. A flush without pairs looks at the last byte of each key.

**What failed.**

- Dropping a replica's loser [hid its neighbours](pair_correction_hides_neighbours.md). It now leaves a void too.
- The first version dropped the unmarked loser. Where a pair corrected every other point of an import, the corrections then looked like a slower replica's twins of the points between, and vanished. Hence the void.
- Keeping both points in a file, with ties going to the unmarked one, was dropped on paper. A merge can end a file between a series' keys, and the later part would then pass for the later write.
