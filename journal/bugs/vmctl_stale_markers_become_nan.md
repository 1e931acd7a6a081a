# vmctl's stale markers became NaN

**Found by** an independent test. After a series ended, every sum over it was NaN for a lookback.

**Cause.** vmctl prints both a stale marker and a NaN as a bare `NaN`.

**Fix** (b0ce3481). A lone bare NaN is a marker. A run of them stays NaN, since Prometheus stores no two markers in a row, and an idle summary's quantiles are such runs. A lone real NaN so becomes a marker, and a marker right after NaNs a NaN: the bytes are the same.

**What failed.** `skerry import` cut lines within runs, which made markers (`import_turns_nan_run_into_markers`). It now quotes a run's NaNs first.

**Test.** `JsonLinesTest.aLoneNanWithoutQuotesIsAStaleMarker`. The script and its control hold with Debian's vmctl 1.79, on a pseudo-terminal. It was not rerun with the finder's 1.144.
