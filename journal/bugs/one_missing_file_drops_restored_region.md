# One missing file cost a restored region all its others

**Found by.** An independent test of the object store, on real processes.

**How it showed.** With 1 of 4 files missing in a restored cluster, `restore --accept-data-loss` gave no series. After `force-recovery` the region answered with nothing, and its leader deleted the three sound files.

**Cause.** `StoredRegion.best` took any manifest of version 1 that was not whole for the late upload of a first flush, and went back to none. A restored region's manifest and a split child's first have version 1 too.

**Fix.** 71c2d8bf. It goes back to none only if every file of the manifest is gone, when that can cost nothing. A damaged first manifest is not passed over either.

**Test.** `FirstManifestTest.aMissingFileCostsNoOther` and `aDamagedOneIsNotTakenForNone`, which fail without the fix.

**Cost.** After `force-recovery` such a region answers 503 and keeps its files, as it does at any later version.

**What failed, and what is left.** `force-recovery` does not leave a missing file out, so that region can be read again only once the file is back, or through `restore --accept-data-loss`.
