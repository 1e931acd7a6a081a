# Open: a pair's margin can end among deleted points

Found by an independent test of [the fix that brought it](bug-fast_pair_fails_short_query.md), 2cdad886. No fix has been tried.

**How it shows.** After a delete of over 8,192 unflushed points of each copy, one window counts 99 in an instant query and 100 in a range query.

**Cause,** by reading. Deleted points count towards the margin's weight, so it ends in the hole with no sample in it. `Margins.width` returns `heavy` without checking that it holds
`REACH_SAMPLES` samples. Returning `widest` when it does not should mend this and [long texts](bug-pair_long_text_depends_on_range.md). Many stale markers or rewrites should act alike.
