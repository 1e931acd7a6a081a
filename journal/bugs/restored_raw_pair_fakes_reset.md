Fixed in 0.9.0, with [the fixed rank](../rank-of-copies.md).

# A skewed pair's restored samples fake a reset

Found by an independent test of the restore of rollups. It is older than that fix.

**How it shows.** After a delete and a `restore --match` of a skewed pair's raw samples, an increase of 3,600 is 109,034.

**Cause.** The pair comes back as the one series that an export shows, in which [a counter can fall](pair_skew_lowers_raw_counter.md). Without the copies, `increase` takes that for a reset.

**Test.** The script of this name.

**Built, and not merged.** Copies for every pair [failed before](match_restore_keeps_bad_value_in_gap.md). So a pair came back as its copies only if a read of counters got other samples of it than an export, and the cluster showed no other value at those times.

- Of 72 increases of random pairs, a whole delete and restore changed none, and 60 without it.
- Eight narrower restores then changed 12, probably since the two readings can agree within a narrow range.
- Beside rollups a scrape showed twice. The first raw sample's twin lay in a bucket, and a restore does not copy the column that hides it.

**Left to try.** The same, only for clusters without rollups. Time ran out before that was fully tested.
