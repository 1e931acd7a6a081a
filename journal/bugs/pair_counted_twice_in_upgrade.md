# A pair was counted twice until an upgrade was finalized

**Found by** an independent test of [e830f3ce](../ha-pairs-at-read-time.md), which brought it. A pair sent between the upgrade of a gateway and `--finalize`, with 3 s of skew. 8 scrapes counted as 16, and a rate of 1
read as 72,047, for good.

**Cause.** Below format level 3 a gateway only took the replica label off, so nothing stored said whose a sample was.

**Fix** (7de4e273). The sample is stored as before, in the one series. A second row, its *claim*, has an empty text at the same time under a key that names the replica. A read sorts the series' points by their
claims (`Claims`), and chooses among them as among marked copies. 0.5.0's PromQL passes over texts, so a rollback changes no sum. Claims are ordinary series of the same region, with the same
labels, so flushes, merges, deletes, retention and backups carry them with no code of their own.

0.5.0 would read a void as a NaN. So a delete covers a claimed twin with two stale markers, one on the sample and one on the claim, and a purge erases both.

**Tests.** All of `PairReadsTest` and the simulator's `PairsTest` now run in both forms. With the choice among claimed copies turned off, 15 of the former's methods failed. The script holds with and without its control.
On real processes, a pair of 32 devices in four regions went through an upgrade, a rollback of the storage node and then of all, splits by both releases, a second upgrade and `--finalize`. Every stage had the right sum and every scrape.

**Cost.** Until finalizing, a pair sends twice the rows, and a read of that stretch decodes the series once for each replica and once more. Neither was measured. Two samples of the same time share one place, so the last write wins, as it did.
A later write with no label, at the very time of a hidden sample, was hidden as that was, [until 1becb845](pair_claim_hides_correction.md). After a rollback [0.5.0 lists the claims](rollback_shows_pair_claims.md).

**What is left.** The minutes in which [gateways of both releases run](pair_counted_twice_by_old_gateway.md), [a backlog beside what 0.5.0 stored](pair_backlog_counted_twice_before_finalize.md), and [samples of the same time](pair_same_time_overwrites_before_finalize.md).

**What failed.**

- Marks from level 2 on. The script held, but after a rollback 0.5.0 showed three series, and `sum` gave 3,000,557 for 1,000,225.
- An earlier argument here, that no gateway could store both, count once and allow a rollback. It assumed that 0.5.0 shows every stored point in every read. Its PromQL does not.
- Set aside on paper: 0.5.0's election until finalizing, which would bring back its lost samples; and a stale marker just before each sample, which no key announces, so that every scan would have to look for one.
- A short read of a 100 Hz pair first held 128,000 points, since a buffer finds all of a margin's rows before it weighs them. Margins now start at two minutes and double.
- After a split by 0.5.0, which hashes a claim's key whole, each series was listed twice. A series with nothing but claims is no longer listed.
