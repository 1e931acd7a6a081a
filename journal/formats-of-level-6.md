# The formats of level 6, designed together

**This is a plan, written before the parts were built.** Its options were argued, and not run, unless a line says otherwise. [The last section](#what-was-built) says which parts exist, and where they depart from it.

## The problem

Fourteen pieces of work in 0.9.0 could each change what is stored or what it means. Level 6 begins once, at the finalize, and every later release must read it.

Level 5 had no such plan. Its fixes each added a field and a constant, seventeen in all, and several of them left a cluster open to the old fault until the finalize, or even after it.
Ten of the 70 open bugs of 0.8.0 were of that kind. [The plan for level 4](formats-of-level-4.md) did better. Its details were mostly wrong, but its three rules held, and let the parts be built side by side. So this page is mostly rules.

## The rules

1. **Refuse, and do not half serve.** What needs level 6 gets an error that says so until the finalize. No feature has a weaker form at level 5.
2. **The log entry and the series file stay as they are.** They are the two formats on the hot path, and the two that tools, backups and salvage all read. A new meaning goes into a key's mark, which all of those carry without knowing it.
3. **The order of writes matters only within one key.** Between the keys of a series a fixed rank decides. So no file, merge, replay or restore has to remember which key was written last.
4. **What only saves time can be lost.** Stored results, local files and gateways' numbers are checked against the log before use. Losing one costs a read, a replay or a resend. Backups leave them out, and a purge reaches them.
5. **A setting that is absent means what 0.8.0 did.** A new cluster gets its new defaults written when it is formatted. So an upgrade and a restore of an old backup change nothing by themselves.
6. **A meaning changes at a place in a region's log, and never at a time.** Nodes hear of the finalize at different moments, and the copies of a region must agree.

Level 6 may change until 0.9.0 is released, and no reader is kept for a form that was never released.

## Rank: corrections, pairs and revisions

A series is stored under several keys, which differ only in a mark at the end. At one timestamp the key of the highest rank shows.

| Rank | Key | Mark |
| --- | --- | --- |
| Highest | Revision 255, down to revision 1 | `0x00 0x03 0xFD revision:u8 0xFF` |
| Next | A plain write, which is revision 0 | None |
| Lowest | The replicas of an HA pair, joined by their timestamps | `0x00 length:u8 replica 0xFF` |

No UTF-8 text has the byte `0xFD`, so a revision's mark is no replica's. It has the form of one, as a rollup's has, so partitions, selectors, tables, deletes and indexes already take it for a part of its series.
A series with no revision has no such key, and pays nothing. `max_revision` passes over keys, and must be part of a cached result's shape.

- A write with both a revision and the replica label gets 400. Dropping the label would store both replicas' scrapes as one sender's.
- A rollup is made of what showed, and the revisions' raw points go with the others.
- An exact export has a line for each key. So an import needs no order between lines.

| Other ways to store a revision | Why not |
| --- | --- |
| A byte beside each value | A new row format, entry and series file, and a cost for every point. Lower revisions must stay, so one key would hold several values for a timestamp |
| A label, such as `__revision__` | It would be another series to selectors, to limits and to a cluster without partition labels, which hashes all labels |
| A byte after the metric's name | It touches spellings, which have had the most bugs for their size |
| The time of arrival | The resend arrives last. No rule may depend on a clock |

**The fixed rank is the only change to what stored data means.** In 0.8.0 a replica's sample replaced a point without the label if it came later. Those old contests must keep their outcome, in backups too. The [entry on the rank](rank-of-copies.md) has the migration.

## Numbers that gateways keep

Gateways will send the region's own numbers for keys. Those are the numbers of entry version 4 already, so nothing stored changes.

- A part names the table that its numbers belong to. A leader takes it only if that is its table, and the numbers are below the count that is committed.
- A gateway learns a number only once its definition is committed.
- A forced recovery, a restore and a purge each start a new table, with a new id. After any of them the same number could name another key.
- A new leader that has not yet replayed cannot know whether its predecessor started a new table in its last second. It asks for keys spelled out, as it does now, and writes version 3. A move's target has replayed, and asks for none.

The new frame is a new kind of message, which 0.8.0 would drop. So gateways send it only from level 6, and the old frame goes in the release after this one.

## Results that outlive a move

A flush may store the cached steps of wide panels, as `regions/R/EPOCH-N.results` (`skerry-results` 1). The manifest names it in a new last field.

The object has the log's sequence that it is valid at, the version of the settings, the last delete applied, and the release that computed it. A new leader drops it unless the last three are its own.
It treats the times of every row that it replays as changed. The checkpoint does not wait for this put, since a missing object is only a cold region.

| Other ways | Why not |
| --- | --- |
| Inside the manifest | It saves a put, but results hold label values, and manifests go into backups. A manifest is also put again at each merge |
| From node to node during a move | It does nothing for a failover, where the waits are |

## Files on the node's disk

A file that waits for its upload is an ordinary series file. No manifest or checkpoint names it until it is in the store, so P1 and P7 rest on what they did. This needs no level.

Columns in the write buffer, and recent columns, are only in memory. If jittered timestamps or floats of full precision call for a new coding of chunks, that is a series file 6, and the one exception to rule 2. It needs a measured gain on the whole day first.

## Without the store

| Need | Where | Level |
| --- | --- | --- |
| A new leader must know which gateway processes are superseded | The controller records each gateway's generation in its stream, as a new kind of record, and sends them with the order to lead | 6 |
| A gateway or storage node restarts | Its directory keeps the cluster's description, level and settings as it last saw them (`skerry-last-start` 1). They are only a way to find the others, who confirm them | None: 0.8.0 ignores the file |
| That start needs a new incarnation and generation | They are committed in the log, and stored when the store is back. The store's chain must have no gap, and a start through the store must first learn of those in the log | 6 |

The last row is the least sure. Reserving the next generation in advance looks simpler, but a stored generation is what tells a leader that the one before is superseded.

## The log

| Need | Where | Level |
| --- | --- | --- |
| An idle topic's own proof | Its leader logs the existing empty command every 10 s, and the progress note gains the position of its commit | 6 for the field |
| A replica shows that its disk is not old | A marker outside its directory, which a snapshot cannot carry, with the machine's boot id and the journal's last position | None |
| `lost-disk` | `log/lost-disks/NODE/INCARNATION`, an empty object. Members change through their existing chain | 6, since a 0.8.0 node would let that disk vote |

The journal, its index and the files of runs do not change. One checksum for several appends saved the log 7% in a trial, but a damaged last copy would cost eight appends in place of one.

## Settings, the audit and backups

| Need | Stored as | If absent |
| --- | --- | --- |
| OTLP's names | The setting `otlp-names` | `prometheus` |
| A lookback for a selector | The setting `lookbacks`, a list of selectors and periods. An erasure masks their values, as it does those of former rules | The cluster's one lookback |
| A token's oldest time | The setting `limit/age/TOKEN` | No limit |
| A delete without an id | The existing list of calls, under the empty id | It has not run |
| An InfluxDB delete's doubtful filters | A new last field of the audit's line, masked as its other filters are | None are doubtful |
| When the latest backup ended | `cluster/backups/ended`, which the backup puts last | No backup is known |
| Pages of the audit from before 0.8.0 | One chained page that lists them | |

0.8.0 keeps settings that it does not know, but does not obey them. So each command that sets one of these is refused until the finalize.

All new keys lie in folders that [bucket policies](../docs/formats.md#bucket-policies) already name. A backup's catalog does not change. It has the level, and 0.8.0 refuses to restore a higher one.

## What was built

**Deletes.** The [key of the empty id](deletes-without-ids.md) is in the list of calls at level 5 too, since 0.8.0 keeps it like any other. The audit's [doubtful filters](refused-removals.md#what-an-influxdb-delete-may-have-meant) are as planned.
One object was not planned: `cluster/stopped/NODE` says that a storage node [stopped with no upload in doubt](uploads-in-doubt.md). It needs no level, since losing it only costs a wait.

**Reads.** Nothing stored changes. A range function's message says that it may [anchor at any age](bills.md), and how far a smoothed window looks ahead, from level 6. A read's `Open` has the settings' version, and a frame's deadline two [readings of the node's clock](woken-storage-nodes.md). Those need no level, since 0.8.0 skips them and zero means unknown.

**The log.** The note's position and `log/lost-disks/` are [as planned](log-rejoin.md). The statement names an incarnation that it stores as a fence, so it lapses at the node's next start.
A replica's answer to a recovery gains `holdsAll`, at any level: 0.8.0 skips it, and without it a node keeps an unreadable sector.
The marker has no boot id, since it is kept only on a file system in memory. It has the incarnation and the trusted topics, which the plan had missed.
A gateway puts `cluster/backups/ended` when a backup tells it to, at any level.

**The audit's old pages** are [linked in place](level-4-goes.md#ending-the-old-data), and no page lists them. That needs no new format.

**Lookbacks** are [a setting each](lookbacks.md), `lookback/SELECTOR`, and not one list. A removed one leaves nothing behind, so there is nothing to mask.

**OTLP.** The setting `otlp-names` is a text, as planned. With [exact names](otlp-names-as-sent.md), series have the label `otel_resource`, so its hash and the list of attributes in it can never change. A join's message says that it stops at `__type__`, which 0.8.0 skips.

**Revisions** have the planned mark. `max_revision` needed no new field: it [travels as a condition](revisions.md#the-limit-is-a-matcher) on the label with no name. A token's oldest time is `limit/age/TOKEN`, in milliseconds.

**Gateways' numbers** need no level and no new frame. A new leader [checks them by a checksum](one-numbering.md) of its table's first texts, so they do not depend on a commit, or on who starts a new table.

**The rank.** Rule 6 needed one exception to rule 2: from level 6, a log entry has bit 4 of its first byte set, and a region's writes are ranked from its first such entry. The manifest's tombstones gain the field `rankedFrom`, which says the same of its files.
If it is absent, every file reads as in 0.8.0. A gateway's frame says that its parts are ranked, which 0.8.0 skips. [The entry](rank-of-copies.md#the-upgrade) has the reasons.

**Results.** [As built](results-that-outlive-a-move.md), the object is named after its checkpoint's manifest, which has no new field. It describes that checkpoint's files alone, and names retention's policies in place of the settings' version.
A read's last page has its cost, and `Working` says whether a scan only waits for the store. 0.8.0 skips both.

**Without the store.** No new record was needed. A leader [asks the controller](leading-without-the-store.md) for the newest gateways, at any level. A [start without the store](starting-without-the-store.md) commits no incarnation, and `skerry-last-start` 1 has no settings. From level 6 a reserved generation covers a block of 16, and storage nodes send each other cached objects.
