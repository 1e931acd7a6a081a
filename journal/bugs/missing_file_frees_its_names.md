# A second spelling took over a series whose files were missing

Found by the author of [spellings in files](../spellings-in-files.md) (15769935), which caused it. No release had it. The only file of `grid_power max` was missing while `grid power_max` was first flushed under the same tags. Once the file was back, the two shared a series.

**Cause.** A flush guessed that a damaged or missing file would never come back, and passed over it.

**Fix.** The flush fails and tries again, as reads do. It passes over a file only once the operator has [given it up](../../docs/runbook.md#a-flush-waits-for-a-damaged-file).

**Cost, which stays open.** A region with a name in doubt and a damaged file stops flushing at the first series that no newer file has, and refuses writes once its buffers are full. `status` names the file. The script is `missing_file_stops_flush_of_name_in_doubt`.

**Not chosen.** Renaming in doubt would take new series out of their sums for good. Spellings in volumes would not cover the newest files.

**Test.** `SpelledNamesTest.aFlushWaitsForAMissingFileUntilItIsBackOrGivenUp`, which failed without the fix.

**Left to try.** A file could hold series whose names are undecided, for reads and merges to decide. That changes the format and every reader. Undoing the fix is worse than its cost, since two spellings would overwrite each other again.
