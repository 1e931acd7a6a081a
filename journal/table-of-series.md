# A table of series that outlives flushes

## The problem

Keys and their numbers belonged to a buffer. With 2M remote-write series on one node, keys alone filled the default budget, and a buffer was flushed before
any series had a second point. So nearly every point brought its key through the gateway, the log and the buffer: 72.9 bytes of log in place of 9.8, and
4.5 times the CPU. A series took 330 bytes of heap, since its key was held by the log's numbers and by the buffer, under three hash tables.

**The floor.** A remote-write row is 7 or 8 bytes of log: two numbers, a length, a step of time and a value. A key of the benchmark has about 16 bytes
that no other key has, and needs 4 to find them and 4 for its place in a sort. A known row needs three cache misses on the leader: the gateway's number,
the key's first stream and the stream's record. None of that depends on the number of series. What does is the flush, since every file spells its keys out.

## Who gives the numbers

[The paper design](formats-of-level-4.md) numbered streams, as every copy applied them, and let a row mix table numbers with provisional ones. Three things changed when it was worked through.
None of the losers was built.

| Option | Verdict |
| --- | --- |
| Copies number as they apply, and a leader uses a number once it has applied it | A flush ends the provisional numbers. The keys of the last second then have no number of either kind, so under any churn every flush makes the gateways send all keys again |
| The same, with definitions that last for one entry | No state but the table. But no entry says which number a key got, so one lost entry makes every later new key unreadable |
| **The leader gives the table's numbers as it logs, once it knows the table** | Built. It is the earlier mechanism without the restart: each definition has its place, and the row format is unchanged |

A new leader writes entries of version 3, exactly as 0.6.0 does, until it has applied its predecessors' entries. Applying such an entry adds its new texts to the table in order. So the leader can
work out what its own entries on the way will add, renumber the gateways' translations once, and go on. Its first entry of version 4 has the table's count and checksum. A copy that differs
then drops rows loudly, and never files them under another series. A move or failover waits for none of this.

**Keys and schemas are numbered, and streams are not.** A gateway sends those two numbers, so a stream's would cost a hash look-up before the acknowledgement, to save one byte. The buffer
finds streams in bulk as before. Its record of 32 bytes is about what a table's stream and the buffer's share of it would take together.

**A file's record has the table's id, and no bitmap.** The summary rules out whole regions. A bitmap would only help where a region has a key and one of its recent files does not.

**Only the log ends a table.** At first a leader was to drop the table from its manifest, as it drops provisional numbers. But if that manifest is stored and never committed, the next leader goes on with the table, while a
forced recovery would start from the manifest without it. So a leader logs an empty entry that starts a new table. Below level 4 the same class serves, as a table with no id that ends with its buffers.

## How a key is held

A label that a recent key had is a reference to that key's bytes. The labels are found through a small two-way cache and not a dictionary, so a label that only one key has costs only its bytes.
The same coding is the stored form, which a search for an erased label can still read.

| Bytes for each key of five labels, by arithmetic | |
| --- | --: |
| Packed labels, with slack | 28 |
| Offset and hash | 8.5 |
| Hash slot | 6.5 |
| Rank | 4 |
| The summary's hashes | 10 |
| **Measured in all**, at 2M keys | **61** |

A series with rows in a buffer takes 40 bytes more there, and 4 for each gateway. A flush sorts only the keys that are new, and merges them into the ranks. It still writes the file's own keys and postings.

## When a table starts again

| Option for finding quiet keys | Verdict |
| --- | --- |
| A bit for each key, in memory | A region moves every 20 minutes, so no leader sees a day |
| A bitmap in the manifest | Up to an eighth of a byte a key, put at each flush |
| **The most texts that one flush has used in a day** | Two numbers in the manifest. Senders that take turns more slowly than the flushes look quiet, and cost a new table a day. That was the cost of every flush |

New keys count against the buffer that brought them until it is flushed, so floods, fair shares and outages behave as before. The tables also have their own limit, three quarters of the write buffer. It comes out of
the readers' allowance, so the heap and the options are unchanged.

## What it costs

**Unflushed writes now depend on an object in the store.** Before, an entry needed only the entries since the last flush. A lost table costs as much as a lost file of one flush, and only if the leader dies too, since a follower or a move
has it replaced. Such a region waits as it does for a lost entry.

An old log disk has the same need. Its own manifest is deleted minutes after the cluster goes on, so a manifest also keeps the count and checksum at which each of the last eight leaders left the table. An export
then borrows that much of the newest one. After a new table it cannot, and says so.

A lost entry's keys used to be logged again by the next leader. They no longer are, so their rows are lost until the loss is found.

## Result

`tools/bench/cardinality`: one storage node with default settings and 80 regions, at a fixed rate, with the whole cluster and its load on six cores of a busy machine. Each series has its own labels.
Every run is listed. Warm-ups were 25 to 60 s and measurements 30 or 40 s, unless a row says otherwise. *Before* is 7c818e8a or 40282ebd, and *after* is a65cdee3 or 3e75860a.

| Remote write, 300,000 points/s | Storage CPU, µs a point | Bytes a point: log | Flushed | Live heap, MB |
| --- | --- | --: | --: | --: |
| 200,000 series, before | 0.52, 0.49 | 9.0 | 0.8 | 150 |
| 200,000, after | 0.75, 0.43, 0.43, 0.44 | 7.5 | 0.7 | 165 |
| 200,000, after, from 100 s to 200 s | 0.35 | 7.4 | 0.7 | 173 |
| 2M, before | 2.27, 2.22 | 64.6 | 9.0 | 201 to 226 |
| 2M, after | 0.69, 0.55, 0.61 | 7.9 | 3.4 | 345 |
| 2M, after, from 100 s to 200 s | 0.85 | 7.8 | 3.4 | 378 |
| 5M, after: they do not fit | 4.39 | 46.3 | 9.1 | 380 |

A point of 2M series costs 1.05 times the log bytes of one of 200,000. **The aim of 1.5 times the CPU is missed.** The short runs give 1.3 to 1.4, but they end before any merge. The long pair gives 2.4.
There merges took 0.14 µs and the compiler 0.12 at 2M, while the smaller run had yet to merge. The loop and the flushes alone give 1.7: 0.28 and 0.20 µs, against 0.21 and 0.07.
So what is left is files. A buffer still gets only about four points a series, and each file has every key. Smaller rows and records, or a larger default buffer, are the next things to try.

Ten-field lines of 3M series took 0.135 µs a point against 0.172, with half the flushes, in one run each. With two moves a second at 1M series, the median pause was 4.2 and 4.1 ms, against 3.5 and 4.2 before,
and the longest 14 and 11 ms against 8 and 10. The longest write took 66 and 49 ms, against 104 and 72.

**Past the limit it is slower than it was.** A new key is packed, summarized and stored as well as flushed. Tables that keep starting again at 5M series cost twice what keys at each flush did at 2M. The default holds about 3M of these keys, and 1M of
the benchmark's keys of 15 labels, which take 180 bytes each.

## Past the limit

A node whose tables were full started the largest again, so each table took its turn, and nothing warned. A key of 15 labels is about 215 bytes and is logged twice, where a known point takes 5.

**The floor.** Series come round in turn, so with memory for *M* of *D* keys, at least 1 − *M*/*D* of the points bring their key, whichever tables give way. With a fifth too many that is a sixth of the points, or 15 times the log bytes.
So no choice of tables reaches the aim of five times. Only more memory does, or a shorter coding of new keys, which is a new format and was not tried.

These are single runs of `tools/bench/cardinality` with `--write-buffer 32MiB` and 20,000 points/s of 15 labels, for a minute after 70 s. The tables' own heap holds about 137,000 of these series. Every point was read back.

| Series | Policy | Bytes a point on each log disk | Flushes | New tables |
| --- | --- | --: | --: | --: |
| 120,000 | They fit | 5.0 | 67 | 0 |
| 168,000, or 1.22 times | The largest starts again (0.8.0's) | 178 | 350 | 155 |
| | Settled tables stay, and the same few end with each flush (33890c97) | 108 | 196 | 133 |
| | **The same, but tables first borrow from the buffers** | 5.3 | 138 | 0 |
| 210,000, or 1.53 times | The largest starts again | 318 | 539 | 263 |
| | **Borrowing** | 130 | 358 | 241 |

Tables may take three sixteenths of the write buffer, and the flush level falls by as much. So the heap is unchanged, and the price is twice the flushes and 21 bytes of files a point in place of 8.
Past 1.25 times the log still grows steeply, by about 4 bytes a point for each further 1% of series. That is why the warning comes at 1.0, and counts one death in.

We had guessed that taking turns was the whole fault. It cost only twice the floor: a table that starts again misses for a whole round while it holds half its memory on average. The cliff is the 430 bytes of a miss.

The warning counts series that have ended, until their table starts again. The count of keys that one flush has used would leave those out, but it also misses meters that report less often than flushes come.

## Wrong guesses

- **That the table could replace the leader's hashes.** The first form (a65cdee3) compared each spelled key with the packed one: exact, and with no memory of its own. That is three cache misses and a walk over the labels,
  and took 25% of a storage node's samples under line protocol. The loop took 49 ns a point, against 39 without the table. With the hashes of wide rows remembered again it takes 40, for 24 to 48 bytes a key of ten series. Each figure is one run.
- **That a flush's keys were slow for their cache misses.** Reading them was 10% of the samples. Warming them 256 at a time took the flush from 203 to 180 ns a point, in one pair of runs.
- **That a numbering's id would do as the table's.** It was the same for all regions of one process at one epoch, so a split's child took its parent's files for described. The simulator's selective reads found it.
- **That followers need not know of flushes.** They had frozen where the numbers started again. Without that, a hot region's next leader held one large buffer. An entry now says where its leader froze.
- **That packed keys would cost reads nothing.** The latest values of 35,000 series took 20 to 22 ms, against 12 to 16. Sorting only the keys without a rank did not help. Each key was also unpacked just to look for a replica's mark, and a flag in the table brought it to 14.5 against 14.3, in one pair.
- Sorting new keys by spelling all of them out broke a read's memory limit with keys of 8 kB. They are now sorted in runs of 2 MiB.

## Not replaced

The census behind [limits on series](limits.md) stays. It must know each metric of each key, over two days and across new tables, and the table knows neither.

## Checks

The simulator's witnesses now come with schemas that are new, its tables start again within seconds, and some seeds finalize an upgrade midway. Three planted bugs are caught within 41 seeds:
`table-continued-before-replay`, `translation-stays-provisional` and `purge-spares-table`.

## The rules in 0.9.0

These add to [the manual](../docs/storage.md).

Label sets are told apart by 104 bits of a hash with a secret seed, so a region with a million of them confuses two once in 10<sup>19</sup> tables.

Nothing is taken out of a table. Instead the leader starts an empty one, and the series that are still written are logged again. It does so for a purge, when half of the table has been unused for a day,
or when one table's labels pass a sixth of `--write-buffer`, for which the cure is a [split](../docs/splitting.md).

A node's tables have three quarters of `--write-buffer`. They can grow by a quarter more at the cost of the buffers. Past that, some start again at each flush and the rest stay, so the log grows with the excess.
`skerry status` and `SkerryTablesNearlyFull` warn as soon as one node's death would fill the three quarters. Series that have ended count until their table starts again.

Tables are stored as `.table` objects, each of them twice. Files do not depend on them, but unflushed writes do. A leader that finds a copy lost makes another at its next flush.
If both are lost and a new leader has writes that need them, the region stops and `skerry status` names the objects.
Put one back, or give those writes up with [`force-recovery`](forced-recovery-asks.md#what-else-a-forced-recovery-can-lose). In all other cases the leader starts a new table, and nothing is lost.

Followers hold their regions' tables too, but leaders' come first. A follower whose table does not fit stops and leaves reads to the leader, and `skerry status` says so.

A summary of a region's labels covers `=` and a list of up to 256 values. Any other expression rules out only the regions without that label. Times from before the table last started are not summarised, so the region is asked about them.
