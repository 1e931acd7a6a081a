# Open: a second spelling takes over a series whose files are missing

Found by the author of [spellings in files](../spellings-in-files.md) (15769935), which caused it. The only file of `grid_power max` was missing while `grid power_max` was first flushed under the same tags. Once the file was back, the two shared a series.

**Cause.** A flush passes over a file that is damaged or missing. Reads do not, and fail until that flush. `status` names the file.

**Why the change stays.** It takes a true clash that begins while every file of the first series is lost. The bugs that it ended took no fault.

**What was weighed.** A flush that waits would stop all writes to the region until the file is back, which may be never. Renaming in doubt would take every new series of that name out of its sums, for good.

**Left to try.** Volumes could record spellings too. That would cover all files but the newest.

**Test.** The script `missing_file_frees_its_names`.
