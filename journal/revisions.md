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
The price is that a row which cannot have a revision refuses its whole request, since its line is no longer known. For a correction that is the safer answer. JSON lines name their own revisions, and so are marked in their parser.

`revision=0` and an empty `revision=` get 400: a counter or a shell variable that is not set must not make a correction plain.

## Rolled-up times

A bucket holds what showed, and the raw points of all revisions go. Rolled-up times already refused every write, so neither a resend nor a revision can arrive there.
A pair's correction and a revision are one copy to the join, which is why a revision cannot have the replica label, and goes with `replica=""` in deletes.
