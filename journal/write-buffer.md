# The write buffer: rows in arrival order, not chunks by series

Rows now lie [in columns](buffer-in-columns.md). Keys and their label index have since left the buffer: see [the table of series](table-of-series.md).

## The problem

A row has to be filed under its series, readable at once, and later written sorted by series and
time. On the test machines a cache miss costs well over 100 ns, and a ten-field row has about 2 µs for
the whole cluster. So the question is where the misses go.

All figures here are CPU ns a point from `bench/buffers-and-files`, on a shared machine that was
busy (load 20 to 100 on 32 cores). They were not repeated on a quiet one. Compare within a table
only.

## Three layouts, all built

| | Commit | Layout |
| --- | --- | --- |
| Rows | `2250ffe` | Rows are appended as they come, each linked to its series' previous one. A flush sorts their addresses |
| Chunks | `a4a005b` | Each series appends to chunks of its own, growing from 64 bytes to 2 KiB |
| Compressed chunks | `d256453` | The same, with each row as varint differences from the one before |

Each passed the model test. They ran in turn, three rounds; the cells are median (range) of apply
plus flush plus compaction.

| Workload | Rows | Chunks | Compressed |
| --- | --- | --- | --- |
| Line protocol, 1M series, 300M points | **29.6** (27.5–31.0) | 31.6 (27.6–32.2) | 39.0 (36.5–39.9) |
| Line protocol, 5M series, 200M points | **47.6** (45.5–51.0) | 56.4 (48.5–58.7) | 77.9 (77.7–87.9) |
| Remote write, 1M series, 80M points | **217** (202–235) | 246 (233–252) | 296 (290–319) |
| Buffer bytes a point, in those three | 5.0, 6.2, 23 | 5.8, 8.3, 31 | 2.4, 8.3, 19 |
| Latest value of 35,000 series, ms | **21** | 32 | 105 |
| Five minutes of them (3.5M points), ms | 423 | **135** | 349 |

I expected chunks to win, since they spare the flush its gather. They do (flush 14 against 18), but
the miss only moves to the append (17 against 11), which runs on the deciding loop. With few rows a
series, half-empty chunks also fill the buffer sooner and make more files. Compression halves the
buffer when series are long, and saves nothing when they are short: the coder's state is as large
as the rows.

Rows won on the main job and on latest values, which is what alert rules read. On the first workload
the gap is within the noise. The price is range reads from a buffer, three times slower than chunks.

## What was tried for range reads

- **Four chains a series** (`df58e06`): a row links to the fourth before it, so four misses are under
  way at once, for no more bytes in the row. The five-minute read took 250 to 440 ms afterwards, against
  340 to 540 before, in runs that were not paired. I had hoped for three times.
- **Sorting the whole buffer once a scan has walked a sixteenth of it.** In four paired runs the
  five-minute read went from 240–368 to 207–252 ms, and the all-time read did not improve. It needs
  memory that no budget counts, so it was dropped, uncommitted.

This is still the weakest read: about 80 ns a point from a buffer.

## Making the look-up cheap

| Step | Apply, line protocol | Apply, remote write |
| --- | --- | --- |
| Small batches wait in 8 KiB, and are looked up 64 rows at a time, one step for all rows at once (`00fd06e`) | 16.8 | 208 |
| Transparent huge pages, in a paired run | 17.4 against 17.1 | 213 against 236 |
| An inbox of up to 1 MiB, the index read through in sequence first, and the warming step following collisions (`2250ffe`) | 9.8 | 123 |

The first and last rows are from separate runs, minutes apart. The first warming looked only at each hash's own slot, so a row that had collided still paid for its
misses one by one.

A large inbox would stall the loop if a snapshot had to index it. So a snapshot is only a mark in the
inbox, and the reader that needs it does the indexing. A region that is read all the time falls back
to small groups, on the reader's thread.

A profile of a real cluster under remote write then showed a third of apply in a second hash table,
that of keys, which only new series use. With 3M series, many samples were the first of theirs in a
buffer. Filing a key's first series under the key's own hash removed that table (`72fcf3e`,
`d348ffb`):

| Paired runs | Before | After |
| --- | --- | --- |
| Line protocol, one or two rows a series | 28.1 | 17.8 |
| Remote write, 1M series in 64 MiB | 392, 374 | 279, 292 |
| Remote write, 1M series in 256 MiB | 214, 198 | 241, 221 |

The last row got 12% worse, and I did not find why. The real cluster, with 3M series and
small files, is nearer the second row.

## A stream's first row

With 3M series in a cluster of 24 regions, a stream's first row in each buffer was 26% of a storage node's CPU under remote
write. It waited for a chain of misses (the key's text, a slot, a record, the stored key), and each further metric of a key
hashed and compared the whole key again. Now an array by the key's number gives its first stream, further streams are
found from that one without reading the key, and the misses of 64 rows' new streams overlap. The three went in together.

`LsmBenchmark --regions 8`, both versions at once on a busy machine, nanoseconds a point to apply:

| Traffic | Before | After |
| --- | --: | --: |
| Remote write | 165 | 125 |
| One field a line | 130 | 115 |
| Ten fields a line | 10.2 | 8.2 |

In a cluster that was short of CPU, with one field a line, loading rows fell from 16% of the storage nodes' profile to 10%.
The cluster's points per CPU-second did not move (185k before, 184k after, one pair): resends took much of its time.

A key's text is still held twice, by the region's numbers and by its buffer. With one field a line that is about 70 of 270 bytes
for each key, by my count. Sharing it was not built: the budget counts numbers only up to a quarter of its limit, so shared keys
must still be charged to the buffer, and flushes would come nearly as often.

## No index outlives its buffer

A series index that lasts across flushes would save inserting and sorting each key again. It would
also need its own bound and its own eviction, under churn and moves. Without it, memory for series is
what the buffer budget already counts. It was not built.

The label index is built by readers, for the names that they ask about. Writes never pay for it.

## A mistake

The test that compares counted memory with the heap was pushed while failing most of the time. I
blamed the collector twice: first G1's rounding of large arrays, then the dead objects that the
serial collector leaves. Both were real, and hid the third cause, a bug: the label index was counted
only at the next load of the inbox.

## The bytes of each part of a buffer, as first worked out

Rows are kept in order of arrival, without their keys: 16 bytes and the values, padded by up to 3%. Batches first gather
in an inbox of up to 1 MiB, and are indexed together, by the writer when it is full or by the first
read that needs them. A read sees whole batches only.

| Part | Bytes, before slack of up to 100% |
| --- | --- |
| A key, with its first list of fields | Its length + 56 |
| Each further list of fields, as remote write has for every series | 52 |
| A field of a list, whose names are kept without their shared start | Its length + 97, mostly for the flush |
| A label name that reads select by; up to 8 are indexed | 4 to 20 for each key |

All of it counts against `--write-buffer`, except label indexes that reads add once a buffer is
frozen. No index outlives its buffer.

## Memory for each series, before keys were numbered

With 30M series of ten fields a row, one point each, the live heap of all processes together grows
by 5 bytes a series once the buffers are flushed. While they are buffered, the storage nodes' grows by
20. This is `jcmd PID GC.class_histogram` around `skerry bench --series 30M --points 30M --even
--orderly --no-flush` and `POST /admin/flush`, with `--write-buffer 1GiB`.
