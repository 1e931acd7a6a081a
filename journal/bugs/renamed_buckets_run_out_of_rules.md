# Renamed buckets ran out of rules

Found by an independent test.

**How it showed.** With 8 short rules on `grid` and 8 buckets `grid/rN`, an upgrade from 0.4.0 reached the limit of 64 rules, and the last bucket's points expired.

**Cause.** `RenamedBuckets` adds a rule for each bucket and shorter rule, without counting them first.

**Fix** (b852723a). If those do not fit, give each bucket one rule, with the longest period that it needs. A new case of `RenamedBucketsTest` failed without that and passed with it. More buckets than free rules would still run out.

**Cost.** At the limit a bucket keeps more than it needs to. The script holds, with and without `--control`.
