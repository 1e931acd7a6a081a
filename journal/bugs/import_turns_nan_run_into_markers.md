# An import turned NaNs into stale markers

**Found by** an independent test of the fixes for HA pairs. b0ce3481 caused it, for 14 of 900,000.

**Cause.** `skerry import` cut a line within a run of bare NaNs, and [a lone one is a marker](vmctl_stale_markers_become_nan.md).

**Fix** (db486158). It quotes a run's NaNs before it cuts.

**Test.** `SeriesReaderTest.aRunOfNansIsQuoted`.
