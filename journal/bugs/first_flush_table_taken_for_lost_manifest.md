# A first flush's table passed for a lost manifest

**Found by.** An independent test, on real processes of 0.7.0.

**How it showed.** A cluster died between the table and the manifest of a first flush. `restore` then asked for `--accept-data-loss`, and `backup` failed.

**Cause.** Any object without a flag counted as proof of a checkpoint, and only data files get flags.

**Fix.** b5f0dcf1. Tables prove nothing. Lists and volumes still do, since they follow a checkpoint.

**Test.** `FirstManifestTest.theTableOfAFirstFlushThatWasCutShortShowsNoLoss`.

**Cost.** None.
