# A short export of a pair's long texts lost a sample

**Found by** an independent test of [the fix that brought it](fast_pair_fails_short_query.md), 2cdad886. With texts of 66 kB and missed scrapes, a short export lacked a sample that the whole export showed.

**Cause and fix** (0b6a381d) are those of [deleted points](pair_margin_ends_in_deleted_points.md): the margin reached its weight before it held enough samples.

**Test.** `PairReadsTest.longTextsBesideARangeDoNotChangeWhatItShows` failed without the fix. The script holds with and without its control.

**Cost.** A read holds up to 132 texts of each replica on either side of its range.
