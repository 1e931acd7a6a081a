# An upgrade shortened a renamed bucket that had a rule of its own

Found by an independent test.

**How it showed.** Under 0.4.0 the default was forever, `grid/billing` had 30 days, and one kind of series in `grid` an hour. After the upgrade that kind expired in `grid/billing` after an hour.

**Cause.** `RenamedBuckets` copies no period that is below the default, since the copy would shorten other series.

**Fix** (b852723a). Copy such a rule only where it overlaps a still shorter one. Two new cases of `RenamedBucketsTest`, one a seeded property, failed without that and passed with it.

**Cost.** None known. The script holds, with and without `--control`.
