# An independent check of 0.7.0

This checks the promises from outside, on real processes, and aims most at the changes from eedb8e23 to 7195739a. It found no lost or doubled point, and no wrong answer.

## Method

Most clusters had three log nodes, three storage nodes, two controllers and two gateways, on a very busy machine. So answers were judged, and times only against the 10 s and 30 s of the promises.
Each client owned its series, and kept the values that its answers allowed, as in [the check of the write path](promise-check-of-the-write-path.md). It compared reads with that record during the faults, after them, and after every node had been killed and started again.

New clients had a PromQL evaluator of their own, with selectors, offsets, 16 range functions, six aggregations and joins:

- **Wide:** 400 to 12,000 devices with churn, gaps, stale markers, texts, NaN, late points, corrections and deletes.
- **Long:** months of counters and gauges, with resets and outliers of up to 64 bits.
- **Rolled up:** such readings under a rule with hourly rollups, asked about whole buckets.

To test the check itself, four bugs were planted: a deleted latest point that shows, an older piece wrongly skipped, a patch without its high bits, and a collision in the memo of labels. A run of 35 s caught each.
By JaCoCo, one run on 7195739a reached 1,110 of the 1,163 changed lines of the storage and query modules, not counting the backup package.

## Promises

Each row ran on 7195739a, and held.

| Promise | Tried with |
| --- | --- |
| P1, P6: an acknowledged point shows once, and the last write wins | Every write protocol, under the faults counted below |
| P2: a deposed leader's writes never appear | Leaders paused for up to 15 s during a move, or cut off |
| P3: a leader's read is fresh; no partial batch or gap | Readers racing writers that count up, on leaders and followers |
| P4: a 503 leaves no trace, and a write ends within 30 s | Floods of back-fill, buffers of 8 MiB and full log disks. Of 194,508 timed attempts, eight took over 10 s and none 30 s |
| P5: a move pauses writes for at most 10 s | The longest `pause_ms` was 39 ms, and 4.4 s on an earlier commit. In six more moves beside a troubled store, the longest write took 0.2 s |
| P7: the store alone restores what was flushed | A restore from a stopped cluster's own store |
| P8: no machine or sender stops the others | Every node came back and every client finished. Neighbours' waits were not measured |
| No index or cache changes an answer | The evaluator, 859 look-ups of labels, and 1,125 random queries against eedb8e23, of which both refused 63 |
| Long scans are right, warm or cold | 156 queries over 300 days on S3, between corrections, deletes, splits and emptied caches |
| Rollups are exact over whole buckets | The evaluator, and 558 queries against a cluster without rollups while live points rolled up |
| A delete takes what came before it, and a purge leaves no label | The record, and a search of every disk, also after a purge during a move's fetches |
| Within the grace, a longer retention brings back all or nothing | Four shortenings, each undone, under faults |
| A delete by replica uncovers nothing, even in a restore | Backups by 0.6.0, and from before and after the finalize, with splits and later erasures. Four whole restores, each killed four times first, and five with `--match` |
| An upgrade from 0.6.0 can be rolled back | Node by node up, back and up again, and the finalize, under load |

Only on earlier commits, from 47beb1db to 6479c9ae: links of 8 to 40 Mbit/s, pauses of two log nodes or all storage nodes for 25 s, corrections of 230 writes in doubt, 42M points of `skerry bench`, the evaluator over HA pairs, and tiny caches and scan memory. All held.

## Counts

These are of the main check's runs. The other scripts' counts are above.

| Of | 9 runs on 7195739a | 14 earlier runs |
| --- | --: | --: |
| Acknowledged requests; their points | 208,811; 215M | 315,005; 222M |
| Refused requests that were checked for traces | 2,027 | 4,238 |
| Exports; points compared | 35,335; 48M | 37,096; 88M |
| Queries against the record; racing reads | 34,383; 107,484 | 64,057; 212,816 |
| Deletes; purges | 264; 8 | 542; 28 |
| Moves; splits asked for among the faults | 195; 7 | 352; 20 |
| Kills of one node; of a role or the cluster | 24; 3 | 32; 7 |
| Zones killed or paused; nodes paused | 5; 8 | 11; 18 |
| Cut links; spells of reset connections | 4; 10 | 7; 17 |
| Log disks emptied; rolled back; spells of full ones | 6; 3; 2 | 5; 7; 4 |
| Spells of a failing store; damaged cache files | 5; 759 | 9; 485 |

The nodes' metrics show what was in use in the nine runs:

| Of | Evidence |
| --- | --- |
| The index | 2,424 index files written, and up to 5.5 MB of tables on a node |
| The result cache | 3.7M steps hit, and 7.8M missed |
| Rollups | 118 files written. Exports of those series had a quarter of the points that were sent |
| Monthly files | 126 settlings |
| Fencing | The log refused 378 appends and checkpoints for their epoch |

## Finds

One, in the manual. After one replica's stale marker, PromQL waits an interval and a half for the other, while an export shows the marker at once. That is by design, but the sentence had been cut. It is back.

## Wrong turns

Five runs failed through mistakes of the check, and do not count. One met the stale markers above, so the evaluator's pairs now send none. The others matched on the replica label before the finalize,
forgot that 0.6.0's deletes take a twin just outside their range, deleted by replica among rollups, and deleted series that they then counted.

## Not tried

Power loss, clock jumps, delayed or reordered packets, corrupt log disks, TLS, tokens, remote read, and forced recovery, which shares the restore's code for deletes by replica.
Nor the known issues, more than ten nodes, or the targets for cost and waits.
