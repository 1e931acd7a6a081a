# Open: a skewed pair's restored samples fake a reset

Found by an independent test of the restore of rollups. It is older than that fix.

**How it shows.** After a delete and a `restore --match` of a skewed pair's raw samples, an increase of 3,600 is 109,034.

**Cause.** The pair comes back as the one series that an export shows, in which [a counter can fall](pair_skew_lowers_raw_counter.md). Without the copies, `increase` takes that for a reset.

**Test.** The script of this name.

**Left to try.** Always restore the copies apart, as a matcher on the replica label does.
