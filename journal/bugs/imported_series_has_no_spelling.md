# Open: a second spelling takes over an imported series

Seen by an independent test. `grid_power max=1` was exported and imported. `grid power_max=2` came before the first sender had resumed, took the series, and replaced its point.

**Cause.** An export does not say which measurement had a name. The exports of `grid_power max=1` and of `grid power_max=1` are equal byte for byte. After the first, `grid power_max=2` must be renamed, and after the second it is a correction.
So for the files that exports write today, no fix exists.

**Left to try.** An export could state each series' spelling, which an import already takes and [files now record](../spellings-in-files.md). The stream of points from storage nodes would have to carry it.

**Test.** The script `imported_series_has_no_spelling`.
