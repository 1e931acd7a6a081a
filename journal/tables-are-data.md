# A table is data, and no cache

## The problem

Since [tables outlive flushes](table-of-series.md), the log cannot be read without one. Yet 0.7.0 stored it once, deleted it as soon as the running cluster had no use for it, told nobody when it was lost, and inferred its numbers from a count.
Independent tests showed six losses on real processes, one of them a point under another series.

## What holds now

| Rule | How |
| --- | --- |
| One lost object costs nothing | From level 5 each segment has a copy. A leader that finds one missing or damaged stores that segment again at its next flush |
| No number is inferred across a gap | After a lost entry no provisional text joins the table. It keeps what it had, in manifests too, until an entry names it again |
| An entry's loss costs only what it named | From level 5 a leader states the numbers that provisional texts got, and names the table in more than its first entry |
| Only the operator gives a table up | A forced recovery loads each table. It names the lost ones in its plan, and records just those |
| An old disk stays readable | The recovery keeps each sound table until a purge |

## Options

| Question | Options | Why |
| --- | --- | --- |
| Which numbers provisional texts got, after a gap | Count back from the next entry's count; try the checksum; **the leader logs them** | Counting fails with two gaps: a new text in the first or in the second leaves the same entries behind. The checksum proves only that the lost entries added nothing. It is still tried, for logs of 0.7.0 and for exports |
| How to log them | A new version of entry; **two entries with no rows** | Readers already accept an entry that is no part, and a definition that they know. It still [waits for the finalize](bugs/rollback_recovery_kills_storage.md) |
| A leader's first entry is lost, and later ones define nothing | Name the table in every entry; **in the first 16, and then at each power of two** | The name takes 9 to 12 bytes, and a one-row entry about 20. A lost run of n entries now costs at most n more |
| Whether a lost table is needed | The waiver covers all inherited entries; **the first entry past the waiver that uses a table starts one** | With the first, a leader that died just after giving the table up would need a second recovery. The second also spares a region whose entries never used the table |
| How a recovery gives a table up | A manifest without it; **an empty object** | A newer manifest makes the topic ask whether it served from other disks |
| An old disk's table | Hand it down at splits and restarts; **one copy at the recovery** | That is the moment at which disks are left out. It covers splits, new tables and any number of leaders at once |
| The copy's key | Derive it from the first; **a field of the segment** | 0.7.0's purge would miss a key that it does not know, or its sweep delete one that it does |

A kept table has its manifest's epoch, the counter 0 and the ending `.table`, so 0.7.0 sweeps it away as garbage. A rollback therefore loses it, and never leaves labels behind a purge.

## Cost

Twice the puts and bytes for segments, which a steady region does not write. Each table is stored again once after the finalize. A key that is new while its leader lacks the table is logged twice.
A forced recovery reads every table twice and writes it once. Its copies hold labels past their retention, until a purge reaches the region. None of this was timed.

## What is left

- The second copy is read only if the first fails, so damage to it alone goes unnoticed. A missing one is found by the sweep, every half hour.
- A lost segment gives up the whole table, and not just its own texts.
- A log from before the finalize names the table only in a leader's first entry and in those that define keys, and has no stated numbers. If a lost entry of it named a new series before its leader had the table, series that were first named after it, until then, lose their unflushed rows too.

## Checks

`TableLifeTest` takes a region through five leaders, provisional numbers and a new table, in 24 unflushed entries. It loses each entry and each pair, and then exports and replays the rest.
It also stops the replay at each later entry, flushes, and fails over. `LostObjectsTest` removes and damages each kind of object in a whole cluster.
