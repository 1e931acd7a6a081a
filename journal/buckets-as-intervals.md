# A bucket is an interval

Follows [rollups.md](rollups.md), and replaces what it says of files' spans and of keeping four points.

**Problem.** A bucket is stored as points at two times, and sometimes in several pieces. Reads, deletes, expiry and months each widened their own ranges, and disagreed.

**Decision.** A bucket is its whole interval. A delete of any time in it takes it, it expires with its end, and an export gives one point for it.
`Rollup.fromBucket` and `throughBucket` say so for a stored key. The layout stays, so the fixes reach what 0.7.0 stored with no rewrite.

Only this was built. The others were dropped on these arguments.

| Other way | Why not |
| --- | --- |
| Store every column at one time | It mends no stored bucket without a rewrite of all history, and nothing before the finalize. Both layouts would need writers and readers |
| End a bucket at its last point | Whether the first value goes then depends on another key, which may be in another file |
| Widen every tombstone | A delete that has been answered would take buckets that show today, and two releases would apply it differently. So only deletes from level 5 are marked and widened. Earlier ones [rewrite the files](bugs/delete_before_finalize_leaves_bucket.md) |
| Let only the first value outlive the cutoff | A lapse would leave it behind for good, and the series would be listed with no points |

A file's record does not say whether it has rollups. So reads widen their range by the coarsest resolution in the settings, and tombstones by a day.
The writer still widens spans, for a rollback to 0.7.0. That can go when level 4 does.

**Test.** `RemovalModelTest` draws deletes, expiry, resolutions, a month's end, a pair, large integers and the longest key. It compares sums, exports, dry runs, listings and what files hold after a purge.
On 0.7.0's classes, without its check of dry runs, all 25 seeds fail: by wrong exports, series that stay listed, or a key that is too long. They also do without the large integers and the longest key.

With the pair's replicas 2 s apart, 24 seeds pass. In the other, a cutoff falls between the two samples of a scrape, and b's shows. It has not expired, and the scrape counts once.

A join of `x{replica!="a"}` with `on(site)` gets 422 where a window holds both rollups and raw points. That is PromQL's answer to two series, since rollups have no replica and b's copy has one. `replica="b"` avoids it.
