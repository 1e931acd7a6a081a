# Open: a short export of a pair's long texts loses a sample

Found by an independent test of [the fix that brought it](bug-fast_pair_fails_short_query.md), 2cdad886. No fix has been tried.

**How it shows.** With texts of 66 kB and missed scrapes, a short export lacks a sample that the whole export shows. Texts of 25 kB were right.

**Cause.** As with [deleted points](bug-pair_margin_ends_in_deleted_points.md), the margin reaches its weight before it holds enough samples.
