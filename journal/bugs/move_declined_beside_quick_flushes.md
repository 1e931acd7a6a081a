# A move was declined beside quick flushes

**Found by** `DurableIngestTest` on a machine that was short of CPU. One move of 15 failed with "it cannot load the region's table of series", though no load had failed.

**Cause.** A target loads each newer manifest before it replays anything. If the leader flushes faster than that, the target is never level. After 6 s it claims only if it has the newest manifest and table at that very moment, which is luck.
A hot region on a slow store could so be unmovable.

**Fix.** A target that has loaded three manifests claims without being level. It has shown that it can load them, and at most one flush's entries are left to replay. Writes may then pause for one more load.
Polling after the 6 s, or claiming from 4 s on, were set aside on paper: the first is still luck, and the second makes reads wait longer behind every long replay.

**Test.** `MoveTest.aRegionThatFlushesFasterThanItsManifestsLoadStillMoves` failed without it.
