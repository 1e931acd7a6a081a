# Revisions

## The problem

A stock InfluxDB client wrote 999 while the gateway was away, and then corrected it to 12. Its own retry made it 999 again. To see a value as it was before a correction took a restore and a second cluster.

No store can mend the first by itself: the resend [looks like a second correction](limits-without-a-fix.md), and its first copy need never have been stored. So the sender has to say which value stands, and the correcting side must be enough, since nobody can change two million meters' agents.

A revision is a [key of its own](formats-of-level-6.md#rank-corrections-pairs-and-revisions), which outranks the plain one. Entries, files, merges, splits, deletes and backups carry it without knowing. That left four choices.

## A revision is a later source

Beside a tenth of HA pairs, [a latest value costs about 2,000 ns for each series, against 100](rank-of-copies.md#what-a-scan-costs). Revisions could not go that way.

| Way | Verdict |
| --- | --- |
| Through the join of pairs | It lists the marked series by their bytes, opens every source again for a wider range, and builds maps for each series. It remains for a scan that also has pairs or rollups, or a source with over eight revisions |
| Give the merge a rank for each piece | Probably the quickest, but its three loops and the numbering of keys would all know of marks again, which the fixed rank had just ended. Judged on paper |
| **Hand each revision's keys to a scan of their own, and put it behind the others** | Chosen. The merge already lets the later source win, so it did not change |

## The limit is a matcher

`max_revision` could have been a field of each filter, selection and cached shape, and of every place that copies one. But a mark is a label with no name, so the limit is an ordinary matcher on that label, and joins `extra_label` in a read's scope.
No message changed. The result cache, listings, volumes and the second scans of an anchored bill have it because they have the selector. No selector can name that label, so no delete can take only some revisions.

The gateway refuses it by the rules of retention alone, so the 422 does not depend on whether a rewrite has run yet. A bill searches back beyond its range, so there the storage node refuses, and only if the reading that it starts from is in a bucket. Refusing whenever the search met a bucket would have failed meters whose last reading is raw.

## The mark is added after parsing

Four parsers write keys in place, and remote write skips the key if it knows its labels. Each would have had to leave room for the mark, and to keep revisions apart in what it remembers. A second pass over the parsed rows needs none of that, and a plain write does not run it.
The price is that a row which cannot have a revision is named by its series, since its line is no longer known. In 0.9.0 it [refused its whole request](bugs/one_bad_correction_drops_request.md). JSON lines name their own revisions, and so are marked in their parser.

`revision=0` and an empty `revision=` get 400: a counter or a shell variable that is not set must not make a correction plain.

## Rolled-up times

A bucket holds what showed, and the raw points of all revisions go. Rolled-up times already refused every write, so neither a resend nor a revision can arrive there.
A pair's correction and a revision are one copy to the join, which is why a revision cannot have the replica label, and goes with `replica=""` in deletes.

## What it costs

The target was 3% for writes and other series' reads with a tenth of the meters revised, and a factor of two for a revised meter's year. Each figure is CPU time with revisions over that without, as the median of turns taken alternately on a busy machine.

### One scan

One region has 5,000 meters in uneven sites and 500 substations, in two files and a buffer. Another has a year of 100 meters in twelve files. The first three columns are single runs, and the last is three, with the buffer in columns. Two equal regions gave 0.98 to 1.01.

| Scan | At first | With changes 1 to 3 | With 4 | In the end |
| --- | --: | --: | --: | --: |
| Substations: a site's 5 minutes | 1.00 | 1.00 | 1.00 | 0.99 to 1.02 |
| Substations: a zone's hour | 1.37 | 1.11 | 1.04 | 1.06 to 1.10 |
| Substations: a listing | 1.17 | 1.16 | 1.05 | 1.04 to 1.05 |
| An unrevised meter's year | 1.03 | 1.02 | 1.02 | 1.02 to 1.06 |
| A meter's year, 2% of it revised | 1.66 | 1.67 | 1.74 | 1.39 to 1.53 |
| A meter's year, all revised | 6.3 | 2.14 | 2.13 | 2.05 to 2.16 |
| All meters' hour | 1.54 | 1.55 | 1.55 | 1.57 to 1.66 |
| All meters: a listing | 3.2 | 2.0 | 1.9 | 1.8 to 1.9 |

Each change bears on rows of its own:

1. I had assumed that a read of substations selects no meter's key. But a zone's label selects them all in a file. Marked keys now count only if one of them has the metric.
2. `LastWrites` was built for a correction among a year of points, and took a turn of its heap for each point that was written again. It now passes stretches with equal times at once. What is left is the floor of two copies to decode.
3. Listings went through the join, and now go through the merge too.
4. An open file keeps a bit for each marked key, in place of reading the postings for each scan. A region's table has had such bits from the start.

A scan of all meters pays half as much again for a tenth more points. The profile shows each revised key spelled out and looked up in the table, for each source. Keeping the series' number with the revision's would save that, and is not built.

### The whole cluster

Revised and unrevised grids lay in different regions of one cluster, with 10,000 meters and 1,000 substations each. The CPU is that of all its processes, for uncached queries over HTTP, in three runs of 500 turns at 5b7f636b. Each answer at `max_revision=0` equalled the unrevised grid's. One query against itself gave 0.99 to 1.01.

| Request | Without, ms | With revisions |
| --- | --: | --: |
| Substations: a site's rule; its hour | 1.7 to 2.6; 2.7 to 3.1 | 0.98 to 1.02; 0.99 to 1.01 |
| Substations: a zone's hour; the fleet's | 4.3; 9.7 | 1.00 to 1.01; 1.00 to 1.01 |
| An unrevised meter's year | 5.7 | 1.00 to 1.02 |
| A meter's year by the hour: 2% revised; all | 5.6; 5.8 | 1.10 to 1.12; 1.14 to 1.16 |
| The same by the day, all revised | 4.4 | 1.35 to 1.41 |
| All meters' hour | 13 | 1.26 to 1.27 |
| 10,000 meters' lines | 13 to 17 | 0.97 to 1.04 |
| The same, and corrections of a tenth, revised against plain | 17 to 19 | 0.99 to 1.05 |

The writes are too noisy to prove 3%. An earlier series with fewer turns gave 1.01 to 1.06 for them, and 0.90 to 1.09 for other series' reads. The whole day was not run with revisions.

### Beside the revised meters

`tools/bench/revisions.py` puts 20,000 meters and 2,000 substations into one region, so the other series share their files with the revised ones. A second grid gets the same corrections as plain writes, and a third is the control.
These are the medians of three runs on three cores, with 16 turns of writes and 300 of reads. A compiler ran beside the first two at the lowest priority.

| CPU over the plain grid's | Revised | Control |
| --- | --- | --- |
| An hour's writes, with their flush | 1.12, 0.99, 1.03 | 1.04, 1.03, 1.03 |
| Substations: a site's rule | 1.01, 1.00, 1.00 | 1.00, 1.00, 1.00 |
| A zone's hour | 1.01, 1.02, 1.01 | 1.00, 1.00, 1.00 |
| The fleet's hour | 1.01, 1.01, 0.83 | 1.00, 1.00, 0.75 |
| An unrevised meter's year | 0.99, 1.00, 1.03 | 1.01, 0.99, 1.02 |
| A meter's year, 2% revised | 1.12, 1.11, 1.13 | 0.99, 0.99, 1.02 |
| The same, all revised | 1.23, 1.24, 1.24 | 1.00, 1.00, 1.03 |
| All meters' hour | 1.43, 1.43, 0.50 | 0.99, 1.02, 0.36 |

In the third run the plain grid's wide reads cost more than both others', for a reason that was not found. There the revised grid's fleet hour cost 1.10 times the control's. In a warm-up a zone's hour gave 1.05.
Writes are still not proven within 3%, since the control differs by as much.

## Evidence

`RevisionsModelTest` draws revisions, resends in any order, pairs, deletes, restores, moves, splits and crashes, and ends with rollups. After each step it holds PromQL answers, cached and not, and listings against a model, at drawn values of `max_revision`. Thirty seeds passed.

| Planted bug | Seeds of 6 that failed |
| --- | --: |
| In the merge, the later source wins whatever its revision | 6 |
| The same in the join | 6 |
| Rollups are made without the revisions | 6 |

`RevisedScansTest` does the like for one region's awkward values, read in parts and small batches. `RevisionsTest` goes through each route and command, with all 255 revisions.

## The rules in 0.9.0

These add to [the manual](../docs/writing.md).

A request gets 400, and stores nothing, if it has a revision and any series has the [replica label](../docs/ha-pairs.md#correcting-a-reading) or labels within five bytes of their limit. Of JSON lines only that line is left out.

With `max_revision=N`, from 0 to 255, it answers as if higher [revisions](../docs/writing.md#revisions) had not been written. That gets 422 if its range, or the reading that a bill starts from, may be rolled up, so give an export or a listing a `start`.
