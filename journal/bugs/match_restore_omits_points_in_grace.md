# `restore --match` left out points in their grace

**Found by.** An independent test, on real processes of 0.7.0.

**How it showed.** A backup ran while a mistaken retention hid 100 points. The mistake was undone, and the points later deleted. `restore --match` exited with 0 and restored none, though a whole restore had them all.

**Cause.** The scan hid what the backup's own retention hid.

**Fix.** It reads what is in its grace too, where the receiver keeps that time. What is past its grace stays hidden, since files may have dropped part of it.

**Test.** `BackupScanTest.pointsInTheirGraceGoToAReceiverThatKeepsThem`.

**Cost.** Each point is copied once more.

**Not built.** To send everything in its grace would fail every restore of a series that reaches back to the cutoff, since the receiver refuses those points.
