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

## The rules in 0.9.0

These add to [the manual](../docs/formats.md).

### Object store

Below, `R` is a region. Each format's name begins with `skerry-`, which the tables leave out, and its numbers are the versions that are read. An object with no format is empty, and its key says all.

| Key | Holds | Format |
| --- | --- | --- |
| `cluster/spec` | The cluster's id, regions, partition labels and first log nodes | `cluster` 1 |
| `cluster/settings/VERSION` | Retention, deletes, splits, limits and other settings. The highest version counts | `settings` 1, 2 |
| `cluster/audit/ID-CHECKSUM` | Who asked for each delete, with label values masked as `\H{LENGTH:DIGEST:HINT}`. Each page names the one before, and the settings name the last, and any that a restore found lost. A line also has an InfluxDB delete's doubtful selectors | `audit` 1 |
| `cluster/claims/N` | What the store is for. The highest number counts | `claim` 1 |
| `cluster/lost/KEY` | The operator has [given up](../docs/runbook.md#a-flush-waits-for-a-damaged-file) the damaged file `KEY` | |
| `cluster/stopped/NODE` | The number of a storage node's start that ended with no [upload in doubt](../docs/removing.md#the-purge) | Text |
| `cluster/usage` | How much of their [limits](../docs/limits.md) the tokens have used | `usage` 1 |
| `cluster/backups/ended` | When the latest backup ended, in decimal milliseconds | |
| `cluster/backups/N-TOKEN` | What lets the next backup recognise the cluster | |
| `cluster/holds/R-BACKUP-N` | A slow backup's hold on a region. If it ends in `-firm`, a purge waits for it | |
| `incarnations/ROLE/ID/N` | A node's last 16 starts | `incarnation` 1 |
| `incarnations/past/ROLE/ID/N-TOKEN` | Every start | |
| `formats/levels/N` | The format level | `level` 1 |
| `formats/nodes/…` | The newest level that each node reads | |
| `generations/SLOT/N` | A gateway's start, and from level 6 the 15 that may follow without the store. Never delete one | `generation` 1 |
| `log/members/TOPIC/VERSION` | A topic's [members](../docs/log.md#members) | `log-members` 1 |
| `log/progress/TOPIC` | Each region's recent epoch and sequence, and from level 6 the topic's committed position | `log-progress` 1 |
| `log/checkpoints/TOPIC`, `log/checkpoints/flush` | Each region's committed checkpoint | `log-checkpoints` 1 |
| `log/witnessed/TOPIC/TERM-INDEX` | A commit that a leader lacked | |
| `log/lost/TOPIC/R-SEQUENCE` | An entry that every replica lacks | |
| `log/lost-disks/NODE/INCARNATION` | That the disks of the node's earlier starts are [lost](../docs/runbook.md#lost-quorum), from level 6 | |
| `log/baselines/TOPIC` | Where a [forced or restored](../docs/log.md#lost-quorum) topic goes on from | `baseline` 1 |
| `log/waivers/TOPIC/EPOCH` | How far its replays may pass over lost entries | `log-waiver` 1 |
| `log/waivers/TOPIC/tables/R-ID` | A lost table that it has given up | |
| `log/questions/TOPIC`, `log/answers/TOPIC` | What it [asks the operator](../docs/runbook.md#if-a-topic-asks) | `log-question` 1, `log-answer` 1 |
| `log/old-manifests/TOPIC` | The keys of any manifests of 0.3.0 and earlier | `old-manifests` 1 |
| `control/…` | The controller's snapshots until 0.3.0. Every cluster lists the folder | `control` 1 |
| `manifests/TOPIC/R/EPOCH-N-VERSION-SEQUENCE.manifest` | A [manifest](../docs/storage.md#objects), which ends in `.sealed` at a split; or the controller's snapshot | `manifest` 1 to 4; `control` 1 |
| `manifests/….proof` | Shows that the manifest of this name was stored | |
| `regions/R/EPOCH-N.data` | [Points](../docs/files.md#the-file). The integers of a settled file may have [patches](../engine/lsm/src/main/java/io/skerry/lsm/coding/Patches.java) | `series-file` 2 to 5 |
| `regions/R/EPOCH-N.volume` | A [volume](../docs/files.md#volumes), whose times are coded by [`VolumeEntry`](../engine/lsm/src/main/java/io/skerry/lsm/volume/VolumeEntry.java) | `series-file` 5 |
| `regions/R/EPOCH-N.list` | The records of older files | `file-list` 1 |
| `regions/R/EPOCH-N.table` | A range of a [table](../docs/storage.md#the-table-of-series), as [`PackedTexts`](../core/rows/src/main/java/io/skerry/rows/PackedTexts.java). Each is stored twice | `table` 1 |
| `regions/R/EPOCH-0.table` | The whole table as a forced recovery found it. Only a purge deletes it | `manifest` 3 |
| `regions/R/EPOCH-N.results` | [Cached results](../docs/querying.md#the-result-cache) of the files of the manifest with that epoch and number. It may be missing | `results` 1 |
| `regions/R/EPOCH-N.first` | Marks a first flush's file until a manifest lists it | |
| `probes/NODE`, `probes/init-…` | Tests of the store | Any bytes |

A store of [backups](../docs/backup.md) has the data files and the audit under the same keys, and also these:

| Key | Holds | Format |
| --- | --- | --- |
| `backup/catalogs/N` | A finished backup: the spec, the settings, and the names of its manifests | `backup` 1 to 3 |
| `backup/manifests/…` | Those manifests | As above |
| `backup/lost/cluster/audit/…` | A page of the audit of which a backup found no sound copy | |
| `backup/cluster-id` | Whose backups these are | Text |

### Local disks

Only a log node's directory holds anything that matters. That node also keeps a [marker](../docs/log.md#every-start-is-a-recovery) of 4 KiB in `/dev/shm/skerry-marker-1-…`, which may be deleted at any time. A gateway's has the file `witness`, with the [latest commits](../docs/log.md#lost-quorum) that it has seen (`skerry-witness` 1). From level 6, gateways and storage nodes keep `last-start` (`skerry-last-start` 1), for [a start without the store](../docs/storage.md#faults-while-the-store-is-away).

`N` rises with each segment and each start. The classes in [`log.store`](../nodes/log/src/main/java/io/skerry/log/store) give the layouts.

| File | Holds |
| --- | --- |
| `journal-N` | Batches of any topic's entries, terms, commits and snapshots. Each record has a 24-byte header: `SKJ`, version, batch number, length, the record's checksum, and its own checksum mixed with `N`. The version is 2 unless the record ends its batch. An entry of several appends has their checksums before and behind it |
| `index-N` | Every topic's state as segment `N` began (`skerry-log-index` 1), and a 12-byte slot for each entry that was not [regrouped](../docs/log.md#replay). The header's checksum is mixed with `N` |
| `side-N-K`, `copy-N-K` | Runs of regions' entries (`skerry-log-runs` 1), as `RunFile` describes |
| `floors-0`, `floors-1` | The sequence up to which each region's files may have been deleted (`skerry-log-floors` 1) |
| `held-room` | Nothing. It holds [room for a restart](../docs/log.md#full-disks) |
| `side-0-TOPIC.tmp` | Sound entries from behind damage in the journal (`skerry-log-remnant` 1), kept until the replica has recovered |
| `aside-TOPIC-TERM-INDEX.NAME` | A copy of a file from [another history](forced-recovery-asks.md#histories) |
| `cut-R-SEQUENCE.NAME` | Nothing. It voids that file's entries of region `R` from the sequence on |

Index files and files of runs end in a copy of their header and slots (`skerry-log-trailer` 1), which is used if those are damaged.

A start loads the newest index file and replays the segments from there. Batches are numbered without gaps, so a bad batch with a later one behind it is damage, and a bad last one is a torn write.

### Rows

A gateway parses a request into these rows. [`Values`](../core/rows/src/main/java/io/skerry/rows/Values.java) lists the values' tags.

```
schema = count:varint prefix:text suffix:text*    the metric names
         spelling?
spelling = 0x02                                   the prefix is a line's measurement
       | 0x03                                     the one name came with its spelling added
       | 0x04                                     as 0x02, for points that were stored renamed
body   = lengths:u32 timestamp:i64 key value*     low 14 bits: key length; high 18: values length
key    = (name:text value:text)* mark?            all labels but the metric name, sorted by name
mark   = 0x00 length:u8 replica 0xFF              an HA pair's replica
       | 0x00 0x03 0xFD revision:u8 0xFF            a revision from 1 to 255, from level 6
       | 0x00 0x07 0xFE seconds:u24 readers:u8 column:u8 0xFF    a column of rollups, only in files
text   = length:varint UTF-8
value  = head:u8 payload                          high 5 bits: tag; low 3: payload bytes
```

[`RollupMark`](../core/series/src/main/java/io/skerry/series/RollupMark.java) explains the columns of rollups.
[`Spellings`](../core/rows/src/main/java/io/skerry/rows/Spellings.java) specifies what a manifest keeps of spellings, and [`SpellingRuns`](../engine/lsm/src/main/java/io/skerry/lsm/file/SpellingRuns.java) what a file does.
The NaN `0x7FF00000766F6964` is a *void*, which is no point. Below level 6 it [replaced the earlier write](../engine/lsm/src/main/java/io/skerry/lsm/migration/WriteContests.java) where a marked and an unmarked key had the same timestamp, and deletes in 0.6.0 wrote voids too.
From level 6 a [fixed rank](../docs/ha-pairs.md#which-samples-show) decides. It holds from a region's first log entry that has bit 4 of its first byte set, and in the files from the serial that the manifest's `rankedFrom` names.

In the log, keys and schemas are numbers in the region's table. [`PartEntry`](../protocol/write-protocol/src/main/java/io/skerry/write/PartEntry.java) specifies the entries:

| Version | Its rows |
| --- | --- |
| 4 | [`DeltaRows`](../core/rows/src/main/java/io/skerry/rows/DeltaRows.java), each as its difference from the one before. Entries with no rows state the numbers that a new leader's first keys got, and later entries repeat each definition, as they do in version 3 |
| 3 | [`NumberedRows`](../core/rows/src/main/java/io/skerry/rows/NumberedRows.java). A new leader writes these until it has loaded the table |

A row's first region is `(high 32 bits of hash) × regions ÷ 2^32`, and each [split](../docs/splitting.md) halves a range. The
hash is XXH3-64 of the key without its mark. With `--partition-by` it is `31 × hash + XXH3-64(label)` over the named labels that the row
has, in key order.

### Older formats

All of these are still read. A new cluster's *format level* is 1 in 0.4.0, and one more in each release since, so 6 in 0.9.0. It rises when an [upgrade](../docs/upgrading.md) is finalized.

| Written until | What | How it differs |
| --- | --- | --- |
| 0.3.0 | `regions/R/EPOCH-N.manifest` | A manifest |
| 0.6.0 | `backup/starts` | Not read |
| Level 2 | The mark `0x00 length:u8 replica 0x00` | A [claim](../engine/lsm/src/main/java/io/skerry/lsm/migration/OldReplicaTags.java) to a pair's unmarked points |
| Level 2 | Entries of versions 1 and 2 | A [batch](../core/rows/src/main/java/io/skerry/rows/package-info.java) that spells out its keys and may be [packed](../core/rows/src/main/java/io/skerry/rows/migration/Packing.java); numbered rows |
| Level 3 | `….afterL.data` | Only [lapses](retention.md#the-rules-in-090) numbered above `L` apply to it |
| Level 3 | `index-N` | Its header's checksum is not mixed with `N` |
| Level 4 | The spelling `0x01` | It belongs to a name in its region, and files do not record it |
| Level 4 | `journal-N` and the log's other files | One header and checksum for a whole batch, no commits, and no trailers |
| Level 4 | Tables, manifests and rollups | One copy, no proof, and no column `ENDS` |
| Level 4 | Pages of the audit | They name no other, until the finalize of level 6 links them |
