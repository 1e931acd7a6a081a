# Expired points leave oldest file first

## The problem

Write 999 at an old time beside recent points, and flush. Correct it to 5, and flush. Shorten retention past that time, let
the grace pass, and lengthen it. On real processes 0.4.0 read 999, by a period and by a rule alike. The correction's file
had wholly expired and was dropped, while the older file was kept for its recent points.

Dropping a file is one of four ways to lose the correction. A merge of newer files drops expired points, by the period
and by rules, and a rule's purge rewrites a file when a cutoff passes its end, whatever older files hold.

## Options

Only the last was built.

| Option | Against it |
| --- | --- |
| A floor in the manifest, below which nothing shows again | It would hide a backfill after lengthening, and rules need one for each series |
| A tombstone over the older files at each expiry | Exact, and no rewrites. But "all series that no rule matches" is no selector, so it needs a new manifest format, and a second mechanism until an upgrade is finalized |
| Rewrite a file together with every older one in its way | n overlapping files, as from an import, cost n² rewrites, since the cutoff moves on between them |
| **Drop nothing at a time that an older file still covers** | Some expired points stay longer |

Manifests have each file's spans of time, so the test needs no I/O. In-order data is not affected: the older file expires first.

## Making progress

A held file must not wait for good, and cutoffs advance every minute. So "clean the older file, then the newer" never ends
if the older one straddles the cutoff: it always has more.

- For the period, the older file is rewritten once the shared time is two windows past the cutoff. That needs no state, and
  a day's hundred late files cost one rewrite of the day's large file at most every two windows.
- For a rule, spans cannot tell, since other series keep them wide. The purge searches the older files' indexes, and holds its
  cutoffs still until every due file is done.
- An ordinary merge never waits. It keeps the expired points that it may not drop.

## Evidence

On real processes the corrected point is now gone after lengthening, in both cases. In `LENGTHENED_RETENTION`:

| Planted bug | Of 40 seeds, failed |
| --- | --: |
| `rule-purges-correction-first` | 16 |
| `merge-rules-drop-correction` | 10 |
| `correction-expires-first` | 8 |
| `merge-drops-correction` | 3 |

A value that 0.4.0 has already uncovered in this way cannot be told from a true one.

## Labels of expired series

Look-ups with no matcher read the files' indexes, which list a series until it is purged. Scanning every file older than
the shortest rule would make each such look-up a pass over all series. So each rule's selector is looked up in the index
first, and only a file that still holds expired points is scanned. The test found a second cause: a scan lists a series'
chunks after the eighth as one piece of unknown end, which counted as not expired, in `series` and cardinality too.

## The rules in 0.7.0

A file is dropped once its last point is past [retention and its grace](../docs/removing.md). It is rewritten if that
holds for only some series, or if over half has expired and its last point is more than two days away. Where days are joined, the length of the joined time takes the place of those two days, here and below.
A node looks when a region's files change, and every six `--deletion-delay`s.

Expired points leave the oldest file first, so that a longer period never shows a value whose correction is gone. A file
waits while an older one covers any of its expired times. The older one is rewritten once such a time is two days past the cutoff, or at once for a rule.

When retention is lengthened, or its clock goes back by more than the grace, files keep what they could drop before. The cutoffs up to then are a *lapse*.
It is stored as a delete, whose tombstone has those cutoffs in place of selectors. Until every region has that tombstone, reads and writes stop at the lapse's cutoffs.

Below format level 4, a lapse has a number instead, and stays in the settings. A flush asks the store for the latest number and puts it in the file's name, and reads apply a lapse
only to files with a lower one. No merge gives a point another number. At the finalize these lapses become one delete, which goes by the same numbers.
