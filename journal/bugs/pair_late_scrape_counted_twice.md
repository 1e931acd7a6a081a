# One late scrape made a pair count a scrape twice

**Found by.** An independent test of [5f862b97](pair_delete_hides_sample_outside.md), which caused it. A second found what the first repair left, as `pair_stalled_scrape_counted_twice`.

**How it showed.** Replica a missed nothing. Replica b ran 2 s behind, and had one scrape 13 s late. 20 scrapes counted as 21.

**Cause.** The new rule took b's late sample for the twin of a's next, and so b's next for a scrape that a had missed.

**Fix.** The rule is gone, which reopens the bug that it was for. That one needs two deletes beside a missed scrape, and this one only a stall.

**Test.** `PairReadsTest.aStallOfTheSecondReplicaAddsNoSample`. Two of its four cases failed with the rule's last form, and the first with its first. Both scripts hold.

**What failed.** 860a7166 asked that both twins be three times nearer than the sample's nearer side. With 0.1 s of skew, a stall of a whole interval still passed. Asking too that the sample lie about midway between
the two shown points failed the rule's own test, since a delete had taken the next shown point. The first finder read the same files with each build:

| Load | Without the rule | 5f862b97 | 860a7166 |
| --- | --: | --: | --: |
| Duplicates in 36,000: random times, each stamped up to 50 ms late | 0 | 28 | 7 |
| The same, with a skew of up to 1 s | 553 | 1,143 | 553 |
| Every 15 s, with 33% of jitter | 112 | 112 | 112 |
| Every 15 s, with 50% of jitter | 1,239 | 1,278 | 1,254 |
| Hidden by 60 deletes, of 11,000 samples at most a fifth of an interval apart | 15 | 3 | 3 |
| The same, at any distance | 33 | 26 | 26 |
