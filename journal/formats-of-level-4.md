# The formats of level 4, designed together

**The plan, as it was written before any of it was built.** Sizes are arithmetic from measurements of 0.6.0, unless a line says otherwise.
[The last section](#what-was-built-instead) says where the plan was wrong, and names the records that supersede it.

## The problem

Five pieces of work each want to change what a region stores: a series index, files for years of history, rollups, a result cache, and fewer bytes
in the log. Level 4 begins once, at the finalize, and has no interim encoding. Designed apart, they would each add a wrapper or a fact in a file's name, as
0.6.0's fixes did. These measurements of 0.6.0 set the needs:

| Measured | Cause |
| --- | --- |
| A query that names no partition spends 48 to 66% of a node's time opening regions, nearly always to find nothing | Only buffers and files know their keys |
| A cold list of label names fetches 1.5 times all that is stored | The same |
| One meter's year, without its site, takes 60,563 GETs on a node, and the fleet's 87,465 | The same, and a file for each day |
| With 2M series on a node, a point takes 72.9 bytes of log in place of 9.8 | Key numbers end at each flush |
| Five years' manifest is 151 kB, and is put again at each flush | It lists every file |
| Erasing one meter rewrites its region's whole history | Nothing says which files hold it |

## The shape

    manifest ──> table     the keys that are being written, by number. The log needs it
             ──> recent    files in order of arrival, each with the numbers that it holds
             ──> volumes   settled files by time, and an index of their series

Three rules keep it safe.

1. **Data files stay whole by themselves,** in series file 5. So every index can be rebuilt, and 0.6.0's files need no rewriting.
2. **An index describes immutable files, by name.** A file that no index describes is simply opened. So an index can be missing or behind, and never stale.
3. **Only the table is primary state.** It is a function of the log, like the marks, so all copies of a region have the same one.

## The table, and log entry 4

A region numbers each *stream*, which is a key with a schema, when it first applies a row of it. The number stays through flushes and moves.

A row names its stream in one of two ways, told apart by the low bit of its first varint:

| Kind | Who gives it | Lasts |
| --- | --- | --- |
| A provisional number, defined in the entry that first uses it, as today | The leader, as it logs | Until the next flush or epoch |
| A table number | Every copy, as it applies | Until the table starts again |

A leader uses a table number once it has applied the entry that made it. That is what keeps a failover's pause as it is: a new leader that has not loaded the table
writes provisional numbers, and applying them finds the old table numbers. The target of a move has replayed, so it logs no key again.

**Quiet keys leave by a new table.** A flag in an entry starts the table again, and keys that still write are defined once more. A leader sets it when half the
streams have been quiet for two days, when the table passes its share of memory, for a purge, and after a lost entry. So each live key is logged again at most once for
each dead one. A child of a split starts with an empty table.

The manifest names one object with the table, and holds the streams that were added since. The object is written again when those pass 4 KiB and a quarter of it.
A steady region so makes no more PUTs than today. Backups leave the table out, since they have no log.

| Other ways | Why not |
| --- | --- |
| One number for good, also for history | A key that returns after a year needs a fetch from the store before its row can be applied, or all keys stay in memory |
| The leader gives the stable numbers | After a failover it must first read the table and the old leader's entries, to know the next number. That adds the replay to the write pause |
| Numbers that outlive flushes but not epochs | At ten moves a second a region moves every 20 minutes, and it flushes every 25. Over half the keys would still be logged again |
| Retire keys one by one | Free lists, and numbers that mean one key in a frozen buffer and another in the live one |

## Serials

Each flush gives its file the region's next *serial*. A merge's outputs take the highest of their inputs'. Of two values for one point, the higher serial wins.
A tombstone covers a range of serials, in place of a range of positions: the top is the region's serial when it was applied, and the bottom rises as a purge goes on.

A serial is not the log's sequence, which starts again in a split's child and can be reused after a restore. Children inherit the counter. A manifest of level 3 converts as it is
read: a file's serial is its position plus one, and a tombstone's positions become serials in the same way.

## Recent files and volumes

Recent files are merged with their neighbours, as today. Once a day the oldest are *settled*: one merge splits their points by window, and adds a file to each window that they touch.
A window is a day in the current month, and a calendar month before that. Points further off than retention or 30 months share one window, so a wrong clock cannot make thousands of files.

Every settled file is older than every recent one, and files of different windows share no point. So order matters only inside a window, where neighbours merge as before.
A correction is a small file on top of its month, and is merged into it once such files are an eighth of its points or eight in number.
A point is written about four times: by a flush, a merge of eight, its day and its month. Today it is three.

A month is cut by key into files of up to 32 MiB, each sorted by metric. An erasure then rewrites only the files that hold the series. A region's meters take about 3 MB a month, so a
meter's year or the fleet's is one or two files a month.

A *volume* is an immutable object for some neighbouring windows, up to a year or 4 MiB of keys. It holds:

- the records of their files, which so leave the manifest;
- each key once, sorted, with postings, in the coding that files already use;
- for each key, which metrics it has and which files hold them. Most keys share a few such sets, which are stored once;
- first in the object, a filter of its label pairs and metric names.

The manifest has a volume's name, length, checksum and range of time. Each recent file's record has the table's id and a bitmap of the streams in it, which is a few bytes when it has them all.

| Other ways | Why not |
| --- | --- |
| A label filter in each file's record | It ends the GETs that find nothing, but the manifest grows with files times keys, and look-ups still open every file |
| Each key's first and last time in the index | The last time changes at every flush. And a series with a gap would be listed for a range inside the gap, which it is not today |
| Split each flush by window | [Rejected before](compaction.md): a back-fill makes thousands of files. Settling does it once a day, for all of them |
| Cut a month by metric | One GET fewer for the fleet, but an erased meter is in every file |
| One index object for all time | At 15,000 new series a second it grows by 470 MB a region in a year, and would be rewritten daily |

## What reads do with it

A node keeps one summary, from label pair to regions, over its tables. A read asks it after the log has confirmed the node's regions and they have applied what was acknowledged,
and pins only the regions that match. For older times it asks the volumes' filters. A cold meter's year without its site is then 80 GETs for the filters, a few for the one volume that matches,
and about 36 for twelve files. That is some eight rounds of 25 ms.

A look-up takes a series from the index if one of its files lies wholly inside the range, and no tombstone or cutoff touches it. Only the files at the range's two ends are opened, for the series that are still in doubt. So answers stay as they are.

**The result cache needs no stored field.** A region's version for a range of time is the highest serial among the files that overlap it, its latest delete, its cutoffs, and the log's sequence if a buffer overlaps it.
A move changes none of these. The topic's baseline belongs in the version too, since a forced recovery can give a serial twice.

**A rollup is a series file** whose record has a resolution. Each aggregate is a metric with one more byte after its name, which no sender can write. It is made by the merge of its window, and belongs to the same volume, so
purges and backups reach it as they reach any file. It counts only while no file of a higher serial overlaps its window. Until it is made again, raw points answer.

## Rows without partition labels

They all have one hash today, and so one region that cannot split. Hashing all their labels would move stored series to other regions, and a query would see each twice.
So a setting gives the width of the range of hashes that they spread over. The finalize sets it to the range of the region that holds them, which moves no row, and splits then divide them as they do any others.
A new cluster has the whole range.

## The changes, in one list

| Format | At level 4 |
| --- | --- |
| Log entry | Version 4: table numbers, and the flag that starts the table again |
| A file's record | Gains its serial, resolution, table id and streams. `.afterL` in a name is only read |
| Tombstone | Gains its range of serials |
| Manifest | Gains the serial counter, the table, and the volumes |
| `regions/R/EPOCH-N.table`, `.volume` | New. They are named, swept and deleted as data files are |
| Settings | Gain rollups and the width for rows without partition labels |
| Series file | Unchanged. Its index may gain summaries of chunks, if a profile asks for them |
| The log's index file | A new version, which is linear in a node's topics. It concerns no other format |

Compression between nodes, and the numbers that gateways use, are only messages.

## The order to build it in

1. Serials, with the conversion. Nothing else changes, and `RegionModelTest` can judge it.
2. The table and entry 4, beside volumes and settling. They meet only in the manifest.
3. The node's summary, which needs only the table. Look-ups and erasures, which need only volumes.
4. The cache and rollups.

The simulator must compare each read with one that ignores every index, and catch a planted stale summary.

## Risks

- Applying a provisional number looks up the table, so a region cannot apply until that is loaded. Reads after a failover wait for one more GET.
- Buffers by number need the table of their own time. A frozen buffer must keep the old one alive, and count it.
- Retention shorter than a month needs shorter windows, as it does today.
- The target for one rule over a zone assumes that the summary's look-up is cheap beside the message. A trial with such a summary cut a node's cost from 0.88 or 2.35 ms to 0.45.

## What was built instead

The three rules held, and let the parts be built side by side. A stored record may gain a field at a format level (`@Since` on a component). A zero field is not written, so below its level the bytes are those of 0.6.0.

| The plan | What was built | Record |
| --- | --- | --- |
| A table of streams, in one object | A table of texts, in a few segments | [The table of series](table-of-series.md) |
| Windows of a day, and later of a month | A window is always a month, and a day is a layer in it | [Settling](settling.md) |
| A volume holds its files' records | Those are in a list that is stored twice, so a volume can always be rebuilt | [Volumes](volumes.md) |
| One summary for a node | One for each table, and copies on the gateways | [Small reads](small-reads.md) |
| The cache's versions come from serials | Each region notes the times that change, and its node holds the cache | [The result cache](result-cache.md) |
| Rollups beside the raw points, made again after each correction | One rewrite swaps raw points for buckets when they expire | [Rollups](rollups.md) |
| The finalize sets how far rows without partition labels spread | Their region's next split does | [Rows without partition labels](rows-without-partition-labels.md) |
