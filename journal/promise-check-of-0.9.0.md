# An independent check of 0.9.0

The write path, the numbering of keys, the write buffer, wide scans, spilled files, the log's rejoin and revisions are new since 0.8.0, and the [fault suite](fault-suite.md) had not run whole on them.
The checker wrote none of that. **No run lost or doubled a point, or gave a wrong answer.** The check found one fault in the system and one in the suite. Several scenarios [missed time limits](#what-failed) on crowded cores. Each met them on cores of its own, though one of those misses is not explained.

## The promises, and what checks each

The brief's five promises are P1 to P5. The suite writes plain points and one HA pair, and reads them by exports and one count. `testing/system-tests/answer-check` was written for the rest.

| Promise | The fault suite | `answer-check` |
| --- | --- | --- |
| P1: an acknowledged point shows once | Eight writers' histories, and a bulk load that is read back | Lines, remote write and JSON lines into the same series, read again after a last power loss |
| P1, P3: the highest revision shows, and `max_revision` hides the higher ones | No | Exports at each `max_revision`, exact exports of every revision, and queries |
| P2: a deposed leader's writes never appear | Leaders frozen for 15 s in a move, and cut off | Leaders frozen in a move |
| P3: a leader's read is fresh; a follower shows a prefix | 24 readers that race the writers | Each client reads its own writes, through either gateway |
| P4: a 503 leaves no trace, and a write ends within 30 s | `fill-memory`, `--full-disks`, `--neighbours` | Every write |
| P5: a move pauses writes for at most 10 s | Each scenario's limit | No |
| P6: a fault costs no right answer; a write that got 504 undoes no later one | Kills, freezes, cuts, old and empty disks, power loss, stalls | Kills, freezes, empty disks, power loss and stalls, also while the store is away and spilled files are damaged |
| P7: no flag, clock or twin destroys data; the store alone restores it | `twin-*`, `wrong-*`, `restore-from-store` | No |
| P8: no request, sender, region or machine stops the others | `--neighbours`, `stutter-*`, `lossy-*` | No |
| No index or cache changes an answer | One count | Panels that are asked again and again, and instant queries of whole fleets, with nine range functions and five aggregations |
| A pair shows each scrape once, and a correction outranks both replicas | Scrapes | Also gaps, late backlogs, corrections, revisions and deletes |
| Rollups are exact over whole buckets | No | A year of revised readings, whose raw period shrinks amid the faults |
| A delete takes what came before it, and nothing else | `delete-*` | Ranges across revisions, copies and rollups, repeated under one `request_id` |

Each of `answer-check`'s seven clients owns its series, and keeps for every point the values that its answers allow. A 204 sets the value, a 503 changes nothing, and a 504 allows both until a later write.
After a broken connection the value may appear for 30 s more. A query's values are skipped where their windows hold such a doubt, which was 2% of them.

## The runs

Each is one run on six cores. Except where it says *alone*, those also ran a second cluster, and often builds and other tests. "18e2c7fd and the fixes" has the changes of 1fdf5514 and 0b5b2f0b.

| Run | Commit | Seed | Scenarios | Result |
| --- | --- | --: | --: | --- |
| Default | 7cf5fdc7 | 90101 | 34 | Stuck at `two-logs-and-old-disk`. No verdict |
| Default, with the restore | 18e2c7fd and the fixes | 90101 | 100 | Every rule on answers held: 359,000 writes, 169,000 reads, and 580M points read back, before and after the restore. **Four scenarios missed time limits.** It was ended by hand after four of the 16 faults amid deletes and splits |
| Those four and `moves`, alone | 295dd2ba | 90101 | 5 | Every rule on answers held. **`move-freeze-leader` missed its limit again** |
| `--full-disks` | 18e2c7fd and the fixes | 90105 | 22 | Passed |
| `--files` | 295dd2ba | 90109 | 12 | Passed |
| `--neighbours` | 295dd2ba | 90104 | 8 | Passed |
| `--spares` | 18e2c7fd and the fixes | 90110 | 2 | Every rule on answers held. **`lose-zone-and-restart-log` missed its limit** |
| `--spares`, alone | 295dd2ba | 90110 | 2 | Passed |
| `--upgrade-from` 0.8.0, `upgrade-.*`, twice | 18e2c7fd and the fixes, then 295dd2ba | 90102 | 2, 1 | Stopped, since a scenario took up to 270 s. No verdict. Writes paused for up to 10.7 s while every node still ran 0.8.0 |
| The same with a bulk load of 30,000 points/s, up to `upgrade-only-gateway` | 295dd2ba | 90102 | 5 | Every rule held. It was ended by hand in the last steps of that scenario |
| The rest of them, alone, with that load | 295dd2ba | 90102 | 17 | Passed |
| `answer-check`, 360 s | 7cf5fdc7 | 1 | | Passed. Nothing spilled, so the buffers were then halved and the load doubled |
| `answer-check --no-deletes`, 300 s of outages, moves and splits | 18e2c7fd and the fixes | 3 | | Passed |
| `answer-check`, 400 s | The same | 4 | | Passed. It was the first with a year of history, which rolls up in time |

The three runs of `answer-check` had these counts:

| Of | Count |
| --- | --: |
| Writes that got 204; 503; 504; no answer | 4,386; 50; 8; 8 |
| Exports; their points that were compared | 2,976; 5.2M |
| Queries; their values that were compared | 6,813; 1.1M |
| Points of the bulk load that were read back | 68M |
| Deletes; moves; splits | 83; 67; 4 |
| Store outages; faults within them | 13; 29 |
| Power losses of every node; all log nodes; both gateways; a storage node in an outage | 4; 2; 2; 3 |
| Cached steps that were used; wide scans that were served | 391,000; 11,600 |
| Files spilled; found damaged and replayed | 111; 2 |
| Points that rollups replaced | 18,100 |

With `--plant` the model forgets a point of each write, and all seven clients then fail. A first version forgot one in 2% of writes, and passed a run of 148 writes.

## After the last fixes

The default suite ran in four parts, which together have all its scenarios. 6aebbdd7 has the release's code. f02bcdc1 lacks two small fixes, to the gateway's refusal after a clock's leap and to the queue of uploads.

| Run | Commit | Cores | Seed | Scenarios | Points read back | Result |
| --- | --- | --- | --: | --: | --: | --- |
| Moves, single nodes, lost quorums, full memory and power loss | f02bcdc1 | 11, shared | 90211 | 44 | 112M | Every rule on answers held. **`move-freeze-leader` paused for 2.4 s** |
| Partitions and the storm | f02bcdc1 | 11, shared | 90212 | 34 | 131M | Passed |
| Faults amid deletes and splits, with the restore | f02bcdc1 | 6 | 90201 | 17 | 143M | Every rule on answers held. **`delete-stutter-storage` failed** |
| Stalls, slow nodes, twins, clocks and splits, and those two again | 6aebbdd7 | 11, alone | 90213 | 20 | 88M | Passed |
| `--deep-log` | f02bcdc1 | 5 | 90207 | 7 | | Passed |
| `answer-check`, 190 s with three outages | 6aebbdd7 | 11, shared | 11 | | 15M | Passed, with 634 exports, 1,293 queries and 121 spilled files |

## What failed

| Failure | Whose | Evidence, and what came of it |
| --- | --- | --- |
| A restart opened a crowded log disk to new writes | The system's | A start with one to two reserves free gave up its [held room](log-rejoin.md#room-for-a-restart). New writes could then use that, and the next start had none. It was suspected by reading, and shown in `FullDisksTest`. Since 1fdf5514 only a start with under one reserve gives it up, which cannot reach the two that admit writes |
| `two-logs-and-old-disk` never ended | The suite's | A snapshot was copied into an unused earlier one. The rollback then brought back a disk that `lost-disk` had given up, and the node rightly refused it. Fixed in 0b5b2f0b, with no change to a limit |
| `dead-log-and-roll-back` paused for 6.9 and 7.2 s, of 5 | The machine's | The restarted JVM took over 4 s to serve. Alone it paused for 4.5 s. In the first run `dead-log-and-wipe` also took 5.3 s, and in the second 2.6 |
| `lose-zone-and-restart-log` paused for 18.3 s, of 10 | The machine's | It ran beside a build and the default suite, where a log node took 22 s to print its first line. Alone it paused for 4.5 s |
| `move-freeze-leader` paused for 3.4, 5.5, 3.2 and 2.4 s, of 2 | The machine's, as a known issue | In the two runs whose logs were read, the controller called the frozen node down after 3 to 5 s, and failover then took under 0.2 s. That fits the known issue `starved_cluster_waits_for_frozen_leader`: it is the second scenario, and the cold cluster alone fills six cores. The logs do not say so. Alone on six cores it paused for 3.2 s, and alone on eleven for 1.7, which is its one pass in five runs |
| In `delete-stutter-storage` the node was not set aside in 10 s, and reads paused for 11.3 s | Probably the machine's | It followed a storm, on six cores, and a general lack of CPU is [known](../docs/known-issues.md#moves-and-slow-machines) to keep such a node from being set aside. The logs do not say so. Alone on eleven cores that took 4.3 s |
| In `lossy-storage` three exports took 11 to 29 s, and in `lossy-log` one took 12, where reads may pause for 10 | **Not explained** | Each was of a writer's whole history, which was then 30 minutes long. Others of that size took up to 7 s, and a second cluster was starting. Writes paused for under 0.5 s. Alone, with a short history, both scenarios passed, twice |

A guess for the last was that an export stays on the lossy node after that is set aside, since the two longest began just before. A script with up to six exports of 1.8M points and the same loss did not show it: they had ended within 4 s of the node's being set aside.

## Not tried

- The default suite in one piece. A purge's merges have low priority, and on full cores one took minutes.
- The default scenarios on an upgraded cluster.
- No spilled files were merged, since the outages lasted a minute or so. The store was a directory, and not S3.
- Revisions on followers, in backups and through an upgrade. Pairs in rollups. OTLP, tokens, TLS and remote read.
- The upgrade, `--files`, `--neighbours` and `--spares` after 295dd2ba, and `--full-disks` after its one run.
