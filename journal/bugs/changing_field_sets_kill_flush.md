# Changing sets of fields ran a flush out of heap

**Found by** an independent test of large writes. 0.9.0 has it.

**How it showed.** Devices sent 255 flags in eight overlapping sets, each line at its own nanosecond. All got 204. The storage node then ran out of heap in the flush, and so did each node that replayed the region.

**Cause.** A series that several streams write got its own run of times, at about 200 bytes of heap. The buffer holds such a point in one byte, and each time once for its row. A correction of each single field did the same to wide rows.

**Fix.** `SharedCuts` cuts such series wherever the set of writing streams changes, so all chunks between two cuts share one run. It does so only once a file's runs take 2 MiB, and only for a key where that takes a third less heap.

Keys that alternate between sets at random times still took a flush 12 to 18 times their buffer. So `Overlaps` charges each row of a key's further streams whose schema shares a name with another. The charge counts towards the flush's heap, and a buffer is frozen when it reaches that budget.

**Weighed, and not built.** A charge alone would have to grow with the rows of the key's *first* stream, which the hot path does not count. Ending a file by its heap would still write files many times their buffer.

**Cost.** Such keys have small chunks until a merge joins them. A hot region whose keys each send several overlapping sets is flushed at as little as half its usual size. From its third schema on, each name in a buffer takes 48 bytes more. Files of rows with single corrections fell from 2.0 to 0.23 times their buffer.

**Test.** `ManyFieldSetsTest.overlappingSetsDoNotGiveEachSeriesItsOwnTimes` and `aCorrectionOfEachFieldDoesNotEither`, and `FlushHeapTest.soIsOneWhoseKeysAlternateBetweenOverlappingSetsOfFields`.

An independent check held 4.5M points of overlapping sets of fields and 5,000 measurements against a model, in two runs with rewrites, a kill, a pause, a split and a restart. Exports and instant queries agreed, from buffers and from files.
