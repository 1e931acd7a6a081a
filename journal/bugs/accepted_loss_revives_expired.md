# An accepted loss brought expired points back

**Found by.** An independent test, on real processes of 0.7.0.

**How it showed.** Retention was lengthened, 110 deletes followed, and the store lost a region's newest manifest. `restore --accept-data-loss` then showed 100 points that were past their grace.

**Cause.** The older manifest lacked the lapse's delete. The settings list only 100 deletes, and a lapse has no line in the audit.

**Fix.** From format level 5 the settings keep such deletes until their purge, which also removes the older manifests. Restores and forced recoveries apply them.

**Test.** `RestoredDeletesTest.aLapseThatHasLeftTheListStillReachesAnOlderManifest`.

**Cost.** Up to 100 more deletes, or 64 KiB of rules, in the settings. Past that, within one purge, the oldest is still forgotten.

**Not built.** To keep them in the list itself needs no format, but 0.7.0 takes the list to have no gaps. To drop the older manifest whole would lose its sound points.
