# One late scrape made a pair count a scrape twice

**Found by.** An independent test of [5f862b97](bug-pair_delete_hides_sample_outside.md), which caused it.

**How it showed.** Replica a missed nothing. Replica b ran 2 s behind, and had one scrape 13 s late. 20 scrapes counted as 21.

**Cause.** The new rule compared each side's twin only with the sample's distance on that side. The far side passed trivially, so one near neighbour made the sample pass for one that a had missed.

**Fix** (860a7166). Both twins must be three times nearer than the nearer side.

**Test.** `PairReadsTest.aLateScrapeOfTheSecondReplicaAddsNoSample`, which failed without the fix.

**What failed.** Also asking that the sample lie about midway between the two shown points. The first fix's own test failed, since a delete had taken the next shown point.

**Cost.** The rule still adds a few duplicates where times are very uneven. It was kept because a hidden sample is worse. The finder read the same files with each build:

| Load | Without the rule | 5f862b97 | Now |
| --- | --: | --: | --: |
| Duplicates in 36,000: random times, each stamped up to 50 ms late | 0 | 28 | 7 |
| The same, with a skew of up to 1 s | 553 | 1,143 | 553 |
| Every 15 s, with 33% of jitter | 112 | 112 | 112 |
| Every 15 s, with 50% of jitter | 1,239 | 1,278 | 1,254 |
| Hidden by 60 deletes, of 11,000 samples at most a fifth of an interval apart | 15 | 3 | 3 |
