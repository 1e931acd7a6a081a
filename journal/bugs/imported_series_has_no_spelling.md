# A second spelling took over an imported series

Seen by an independent test. `grid_power max=1` was exported and imported. `grid power_max=2` came before the first sender had resumed, took the series, and replaced its point.

**Cause.** An export did not say which measurement had a name.

**Fix.** From the finalize, an exact export states each series' spelling, which an import already took. The scan reads it from the files and buffers that hold the exported points.
An import now ignores a spelling that does not fit the name, where it refused the line. Otherwise renaming a metric by editing its export would have stopped working.

**Not chosen.** A pass over the region before the export, as `restore --match` makes. Its table grows with the region's series, so large exports would run out of query memory.

**Cost.** Four bytes of query memory for each chunk of one metric in a batch, and a longer line for each series of lines with two underscores in its name. A gateway of 0.7.0 refuses such a line. Time was not measured.

**What no fix can reach.** Other exports of `grid_power max=1` and of `grid power_max=1` are equal byte for byte. Their series are like those of remote write, which any line of that name may correct.

**Test.** `ImportOrderTest.anImportedSeriesKeepsItsSpelling`, which failed without the fix.
