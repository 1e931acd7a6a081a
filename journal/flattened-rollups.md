# Copies of rollups

## The problem

An export shows a bucket as its last point. The manual's way to change the partition labels is an export to a new cluster, and after hourly rollups that turned a day's 14,400 Wh into 240, and its peak of 270 V into 230.
The export warned in one line and succeeded. `restore --match` into another cluster did the same.

## Refusing to flatten

A copy that cannot carry buckets is refused unless it has `--rollups last`.

| How an export finds out | Verdict |
| --- | --- |
| From the rules alone, as the warning did | It costs nothing, but refuses every export without a `start` once any rule exists, even in a cluster's first week |
| The storage node fails at the first bucket | Exact, but the answer has begun by then, so the client sees only a broken connection. Nodes of 0.8.0 would not do it, and the outcome would depend on when compaction ran |
| A listing of the series at rolled-up times | Listings are only near their range, and rules differ by series |
| **A first read of the times that the rules cover,** which stops at the first point past its series' raw period | Built, as `ExportedRollups` |

The first three were argued. The read happens only if the rules and the range overlap, and before any output. It reads as a delete's count does, so it also finds a bucket that a short range lies inside, where the export would have been empty.
Its cost is that old points of selected series under no rule are read twice.

A restore can be exact, since a backup does not change. It scans the backup's rolled-up times first, and stops at a bucket of several points whose time the receiver would accept. Where the receiver refuses that time, it fails as it did.
At first that scan left out selectors with a matcher on the replica label, as if those could meet no bucket. But `{replica!="b"}` takes in every series without the label, and an independent test restored 114 last points that way with no error.

Remote read and `x[1h]` still show last points, with a warning. They draw graphs, and make no copy.

## Carrying them whole

`restore --match` already sent each bucket as one text. Storage nodes now give an exact export the same texts, so the stream between nodes has no new entry, and both commands open rolled-up times through `RolledUpTarget`, under [a hold](bugs/rollup_during_restore_misses_revision.md).
Points that are past their raw period and not yet rolled up go raw, with their copies and revisions. Only this design was built.

| Question | Choice | Other way, and why not |
| --- | --- | --- |
| A bucket cannot be joined with other points. How does an import know that there are none? | The export's first line has its selectors and range, and the import checks those as a restore does | Asking for each series would find the import's own earlier lines. Requiring an empty cluster would forbid a copy in pieces |
| When is that line written? | Only if the first read finds a rolled-up point, where the export got 422 before | By the rules alone, every reader of JSON lines would meet it from the day that a rule is set |
| The receiver has no rule | Refused before anything is written | Its settings would not know of the buckets, so a later write there would be acknowledged and hidden. Taking the rule from the file would close all back-fill in a cluster for one meter's import |
| The range cuts a bucket | Refused, with the bucket's edge | Widening it would put that bucket into two neighbouring exports, and the second import would be refused |

Two faults turned up in reading. A new cluster's rule is in its grace for a day, and a longer period within that day would have opened the imported times to writes, since compaction could not have run. An import's hold therefore records them as rolled up.
And the restore's endpoint silently took a bucket's last point where the rules expected none. It now refuses that line, unless it was told `--rollups last`.

`CopiedRollupsModelTest` fills a simulated cluster with pairs, a skewed counter, revisions and deletes, and imports its export in a shuffled order into one with another partition label. Both move, split and crash. Fourteen queries must answer the same, estimates included, and sums must equal a model's.
With the hold ignored, 2 of its 6 seeds fail, which are those whose export is raw, and all 6 of `RevisionsModelTest`.

### What an independent test found

| On real processes | Fix |
| --- | --- |
| `cat export.jsonl late.jsonl \| skerry import` sent the second file under the first one's hold. Its reading was acknowledged and hidden in a bucket, where alone it got 400 | An export has a last line, which ends the hold. That also tells a file that was cut short. A series that the first line does not select stops the import |
| Two pieces of a pair's raw points, with a rollup between their imports, had 61 scrapes in an hour of 60. One replica's sample lay on each side of the cut | An export is refused if a replica's raw sample at rolled-up times lies within the pair's interval of a bound. Buckets may be cut apart, since they carry their notes |

The import could not refuse the second case: when the first piece comes, nothing says that another will.

A third was older than the hold (`restored_range_doubles_pairs_scrape`). A day that is restored from raw points, between days that are buckets, had 1,441 scrapes of 1,440. The sample that hid the extra one lay outside the range.
A refusal would have left no way to undo such a delete. So a restore first reads what the backup shows near each bound, and leaves out a hidden sample that is nearer to a point outside than to one inside (`CutScrapes`). A rollup would drop it too.

### Measured

`tools/bench/copy-rollups.py 1000 90` copies hourly buckets between two clusters on the same three cores, and compares six functions for each meter. A build shared those cores, so the times are upper bounds. They include the command's start.

| Buckets | MB | Export, s | Import, s |
| --: | --: | --- | --- |
| 2,160 | 0.2 | 0.9, 2.0, 3.4 | 2.6, 4.3, 6.4 |
| 2.16M | 235 | 23, 26 | 52, 66 |

Neither was profiled. By reading, each bucket becomes a string and then seven rows, and all lines of one metric go in one request at a time.

## The rules in 0.9.0

These add to [the manual](../docs/rollups.md).

- Give the new cluster the old one's rules, replica label and interval first. If a raw period was once shorter, give that one, and lengthen it after the import.
- The import needs an `admin` token, and is refused if the cluster has any of the selected points at rolled-up times. So delete those before you repeat one that stopped. Later times may already take writes.
- The export's first line says what it selected, and its last that it is whole. The import checks both, so keep them, and add no lines between. Lines with `"buckets":true` have [a text for each bucket](../core/series/src/main/java/io/skerry/series/RollupTexts.java), and a series may take several lines.
- A long history can go in pieces, which must not cut a bucket: `--start 2026-01-01T00:00:00.001Z --end 2026-02-01T00:00:00Z`. A cut among an HA pair's samples that still await their rollup gets 422. Start after any points that will expire meanwhile, or the import exits with 1 for them.
- Nothing is rolled up in the new cluster until the import ends, or for 15 minutes more if it is killed.

`restore --match` is refused where it would flatten a bucket. A whole restore keeps rollups.
