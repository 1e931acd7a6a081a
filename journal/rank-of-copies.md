# A fixed rank between a series' copies

An HA pair is [stored as two copies](ha-pairs-at-read-time.md), and a point without the replica label is a third. Up to 0.8.0 the last write won *between* them.
They are different keys, and a file does not know which of two keys was written last. So each flush, merge, delete, export and restore had to carry that order along, and about 100 of some 790 bug notes are on pairs.
[The last of them](bugs/late_replica_cannot_rewrite.md) could not be mended in the files as they were: an acknowledged value that no read showed.

Since 5f423ef7 the order of writes matters only within one key. At one timestamp a point without the label shows, and a write to one copy changes no other.
The price is that a replica can no longer [correct an unlabelled point](bugs/pair_correction_never_shows.md). Its value is stored and a matcher reads it, and a write without the label corrects.

## A rule that always holds, and is worse

Before the join was frozen, a simpler one was tried: each window of a query reads the one replica that has most samples in it. Every answer is then one that a single server would have given.
It was evaluated on real processes of 0.8.0, through a matcher on the label, once for each history.

| History | Right | The join | One replica |
| --- | --: | --: | --: |
| The newest scrape, with b over half an interval late | 10 | 11 | 10 |
| Daily polls, 40 minutes apart | 30 | 60 | 30 |
| A late scrape after a missed one | 40 | 41 | 40 |
| A delete beside a sample | 18 | 17 | 18 |
| A subquery's rate under skew | 1 | 20,410 | 1 |
| Short lives under skew | At most 1 | 1.11 | 0.86 |
| Each replica is down for 10 minutes of an hour: a sum | 240 | 240 | **200** |
| The same: a maximum | 99 | 99 | **1** |
| Replicas named after pods, replaced twice: an increase | 3,600 | 3,600 | **1,203** |
| One sender becomes a pair: an increase | 3,600 | 3,600 | **1,803** |

It mends six rare cases and breaks four plain ones. Any rule that fills gaps must splice two clocks, so the manual no longer says that each scrape shows once. `ReplicaChoice` and `Skew` were left as they are.
The second and fifth rows are now mended [otherwise](#three-smaller-changes), and the other four are [limits](../docs/promises.md#limits).

## The upgrade

Where a replica had replaced an unlabelled point and no merge had yet voided it, the rank would show the old value again. And a matcher would show the samples that corrections had replaced.
The first three options were judged on paper.

| Option | Verdict |
| --- | --- |
| At the finalize, write what shows back without the label | `{replica=""}` gains points, and an erased replica's value stays. It races with writes, and does nothing for backups |
| Switch a region's rule with one manifest | Writes between its flush and its commit are read by one rule and then the other |
| A new mark for samples from level 6 on | It needs no boundary, but old samples keep their order against new corrections for good, in every merge |
| **A boundary in each region's history, and one settlement behind it** | Chosen |

**In the log** the boundary is the first entry with a bit that leaders set from level 6. It ends the buffer, so followers and replays change at the same place. Every entry has the bit, so losing one changes nothing.
A leader that has not heard of the finalize cannot turn a region back.

**In the files** it is a serial in the manifest. It lies beside the tombstones, since it too says what is still to be taken out of earlier files. So splits, backups and restores carry it with no code of their own, and a manifest without it means 0.8.0's rule.

Sources before the boundary are *ordered*. They contest among themselves as they did, and the loser reads as a void. Later sources lie on top, key by key. No merge takes both kinds.

**The settlement** stores those voids once. It reads the index of each file, also in a cluster with no replica label, since an import can make copies there. It rewrites only files that have a loser, and clears the serial in the same manifest.
No answer changes, so the finalize does not wait for it, and a damaged file only puts it off.

### What went, and what could not

The plan was to delete about 800 lines. That was a wrong guess: until the finalize this release must flush, merge and delete exactly as 0.8.0 does beside it, and an old backup must read the same for good.
The code moved to `lsm.migration`, about 1,150 lines with the reader of claims and 200 new ones.

| Part | Needed |
| --- | --- |
| `WriteOrder`, `RowOrder`, a flush's second coding, the ordered batches of `LoggedPoints` | While unflushed entries of level 5 are read |
| `WriteContests`, `Overruling`, `ReplacedPoints`, `ContestSettlement` | While stores and backups of level 5 are read. A restore that settled first would take them out of reads |
| `Overwritten`, `Unlisted` | Also for 0.6.0's claims, which a correction must still overrule in merges |

At level 6 a flush codes its file once, and a merge only looks whether a key is a claim.

### What differs after the settlement

A sample that came late to a correction becomes a void, as a matcher always read it. If it was a stale marker, it then counts as a scrape in judging the interval.

### What an independent test found

The answers lasted through the upgrade. The four faults lay in what came after it, and three of them in voids, which the model had no use for.

| Fault | Fix | Not chosen |
| --- | --- | --- |
| A leader takes writes without the lease on the settings. If it had not heard of the finalize, a resend after the answer undid a correction. Three tries with a paused process missed that, and the simulator showed it | The gateway, which needs the lease, says in each frame that its parts are ranked | A lease for the leader's writes would be a new way to stall them |
| An exact export gave a replica's value in place of the void that it had left without the label. Level 5 had the replica's line replace it again, but level 6 kept it as a correction, which outlived the replica's delete | For level 6 each key is given as it is stored, and an import takes that void | Without the void, the sample can be taken for the twin of an unlabelled neighbour |
| The copies of level 6, imported at level 5, showed the replica's sample and lost the correction | The line without the label comes last, and `restore --match` is refused | A field that level 5 refuses would stop all exports of pairs to an older cluster |
| A delete by replica had become a plain tombstone. It left the voids beneath its points, so deleting an old correction left a gap where the other replica had a sample | It searches the files in its range for voids again, and so waits for a damaged one, as in 0.8.0 | A mark on regions that ever had voids would spare the others that wait. It is a stored field, and imports would have to set it |

The second fix had a fault of its own, which `RankTest` caught: before the settlement, an imported void over a correction uncovered the sample that had come late to it.

An imported void is a write to its key, so it also takes a value that was written there after the backup. Keeping that value would need a rule within one key other than the last write, in every buffer and merge. The manual states it.
An export from level 5 keeps the old form, since 0.8.0 refuses the new one.

## What a scan costs

One marked key sent a whole scan the slow way: its keys were matched by their bytes, its range grew by an hour on each side, and each series went through the join. `MergingCursor` did all of that, in 768 lines.

It is now a plain merge that knows no marks. `SeriesCursors` lists the marked keys, from a file's postings and a buffer's column of labels. It parts each source's keys in two, and only the marked series go to `JoiningCursor`, which adds the rollups above the join.
If half the keys are marked, or their list would pass 8 MiB, that takes all.

The figures are a thread's CPU in ns for each of 20,000 series with scrapes of 15 s, in three files and a buffer that share a table. Each is the range of three runs' medians.
The builds took turns on a machine with a load of 35 to 55, so only factors of two or more mean anything. Both gave the same sums.

| Pairs | Latest value, 0.8.0 | Now | 400 s of a counter, 0.8.0 | Now | 280 s from a file, 0.8.0 | Now |
| --- | --: | --: | --: | --: | --: | --: |
| None | 115 to 149 | 86 to 147 | 1,474 to 1,697 | 775 to 1,664 | 356 to 398 | 219 to 361 |
| One | 2,294 to 3,437 | 198 to 243 | 3,429 to 3,664 | 842 to 1,656 | 1,644 to 3,263 | 274 to 452 |
| A tenth | 3,030 to 4,958 | 1,673 to 2,398 | 3,917 to 4,562 | 2,456 to 3,942 | 3,050 to 4,712 | 2,184 to 3,332 |
| All | 9,344 to 14,283 | 9,704 to 14,464 | 11,338 to 14,944 | 10,460 to 16,481 | 10,429 to 16,366 | 11,088 to 19,199 |

So one pair no longer makes its neighbours 2 to 30 times slower. It still costs them about 100 ns each for a latest value, since the wider range selects the keys again. With all pairs the two builds were also run at the same time, three times, and differed by less than the runs did.

The first version selected the marked keys with a matcher, and so went through a buffer's keys twice more. With one pair, a latest value took 307 ns against 132 without, in one run. 3dbb27e5 lists them from the scans that are open.

A series with a mark still pays for the join even where it needs none. Revisions should not: a copy is a list of stretches of which the later wins, so keys of a higher rank are that list in another order, with no wider range. [They do not](revisions.md).

## Three smaller changes

**Tools carry copies.** A joined series cannot be judged for skew again, so a restored increase of 3,600 was 109,034. [An earlier try](bugs/restored_raw_pair_fakes_reset.md) gave copies only where they made a difference, and failed on narrow ranges and beside rollups.
Now every restore and exact export gives them. A restore also sends the notes that buckets keep on a pair's next samples. Where buckets are flattened instead, the hidden sample goes as a void.
Restored copies do not replace a later correction, just as they do not replace other points.

**No default interval.** Samples cannot tell daily polls from rare events, so the label is refused without one. A refusal when reading would be stricter, but rollups and cached results need a rule that does not depend on the range.
Less than an hour is stored as an hour, since `Skew` needs that reach and 0.8.0 reads the same setting. Setting the label that a cluster already has needs none, so an upgraded `up` still starts.

**A subquery of a bare selector** under `rate`, `irate`, `increase` or `resets` reads as `COUNTER_INSTANTS`. The plain use for counters would not do, since it ends a series at the first stale marker. No message changes, as the pipeline already has both functions.

## Evidence

`RankTest` runs pairs, corrections and plain neighbours through flushes, merges, moves, kills, splits, deletes, backups, restores and rollups, with a finalize midway. After each step it holds every copy and the joined series against a model. 40 seeds passed, and 24 in its last form.

| Planted bug | Cases of 15 that failed |
| --- | --: |
| The last write wins between keys at level 6 | 12 |
| The settlement stores no voids | 12 |
| The list of marked series lacks their unmarked keys | 12 |
| The boundary does not end the buffer | 5 |
| A restart forgets the boundary | 3 |

The last was missed at first, when only one node had not heard of the finalize. Now all of them forget it in a quarter of the seeds, which also keeps both kinds of file side by side to the end.

`UpgradedAnswersTest` does the like with the real 0.8.0. `PairReadsTest` runs its cases under both rules.

## The rules in 0.9.0

These add to [the manual](../docs/ha-pairs.md).

- Choose a label that no series has for another purpose. Partition labels, `job`, `instance`, `cluster` and `db` are refused. Two pairs that send the same series each need their own `cluster`.
- The interval is that of the slowest series, up to a year. Quicker series tell theirs by their samples, so anything under an hour counts as an hour. Polls that are rarer than declared can count twice. `skerry replica-label --interval 1d` changes it.
- A pair takes twice the room of one sender, and [several times the CPU](rank-of-copies.md#what-a-scan-costs) to query. [Limits](../docs/limits.md) count its points twice, and its series once.

The first replica is the one whose name is shorter, or else sorts first.

A sample of the other shows only if the first has none within half an interval, and leaves a gap of one and a half.

A gap is not filled if the first replica's next step makes up for it, since its scrape was only late.

A stale marker shows only if the other replica has no sample in the next interval and a half. If that has sent nothing since, PromQL ends the series as long after its last sample. Neither wait exceeds half an hour.

A replica cannot correct a point that was stored without the label. A [revision](../docs/writing.md#revisions) has no replica label either, and `replica=""` selects it.

Until an [upgrade](../docs/upgrading.md) from 0.8.0 is finalized, of a replica's write and one without the label the later replaces the other, unless it is a replica's first of a time that is already corrected. What was replaced then stays gone, in backups too.

### Reading or deleting one replica

A matcher on the replica label selects the copies themselves, in any read or delete. A retention rule cannot have one. A replica's name of over 126 bytes becomes its hash.

```sh
skerry export --match 'up{replica="b"}'                 # what b sent
skerry delete --match '{cluster="east",replica="b"}'    # leaves all that a sent
```

An [exact export](../docs/querying.md#export), such as the JSON of `skerry export`, and [`restore --match`](../docs/backup.md#restore---match) always give the copies, so that an import makes a pair of them again. Give the receiving cluster the label and the interval first.
Restored copies do not replace a correction. To undo one, delete it by `replica=""`.
Where one write had replaced another before the upgrade from 0.8.0, they bring that back too: the copy that lost is emptied at that time.
Finalize an upgrade before you export for another cluster. Until then a replica's sample that replaced a point without the label is also given without it.

A delete that names no replica takes its range from every copy. It also takes the other replica's sample of a deleted scrape, if that lies just outside the range and would show in its place, and a stale marker that only the deleted samples hid.
So it rewrites files, and waits while one near either end is damaged or missing. A delete by replica waits for any such file in its range. Later deletes wait behind either, and `skerry status` names the file.
If that is lost for good, repeat the delete with the same selectors and without bounds, or with bounds two days beyond the file's times.

An exact export keeps old and new in separate lines. A plain one joins them in the gateway's query memory, and gets 422 if the old ones do not fit.

After the label is ended or renamed, a delete or restore by `{replica!="a"}` is refused, since it would take both copies.

### Limits

Timestamps alone decide, and cannot always tell which samples are of one scrape. So a change of replica can add or hide a scrape, and clocks that differ by half an interval can misplace a counter's increase.
No sample is lost, since a matcher on the label reads them all.

- If the second replica scrapes half an interval or more after the first, the newest scrape shows twice until the next arrives.
- A scrape that is over half an interval late can show twice, if its replica missed the one before or has not sent the next on time.
- If neither replica has three scrapes in a row, a sample can be hidden.
- With such clocks a counter can fall at a change of replica, in a plain export and in a subquery of an expression, such as `rate((x * 8)[5m:])`.
  `rate`, `irate`, `increase` and `resets` pass over such falls in a selector and in a subquery of one, such as `rate(x[5m:])`. They do so for differences of up to 128 intervals and at most an hour, and for a selector also by remote read.
  They may then lack a value, or count a restart twice if the target lived for only a few scrapes.
