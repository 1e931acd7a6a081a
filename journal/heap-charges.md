# Charging what input can grow

## Problem

Valid input ran every storage node of 0.3.0 out of heap. All runs here had three default storage nodes on eight
cores of a shared machine at a load average of 17 to 135, so the times are rough.

| Input | 0.3.0 | Now |
| --- | --- | --- |
| One 14 MB write: 200 lines, a 1,000-byte measurement, 9,000 of 10,000 fields each | All three died | Stored. The directory that 0.3.0 left opens, with the write |
| The same with 200 measurements: 1.8M names, 1.8 GB spelled out | Not run | Stored; all 1.81M series of both writes counted |
| 300 `sum` at once over 2M meters, `--query-parallelism 5` | All three died | All answered |
| `count` of 1,500 series among 10M with seven labels | 1.6 to 3.1 s; no node died | 0.07 to 0.12 s |
| `count` of 500 series beside 40M leaked field names | 28 s or a timeout; two died with parallelism 5 | 0.19 to 0.23 s |

With parallelism 1, 30 sums killed no node, and all timed out. The deaths need several workers for each query.

## Long names

Refusing such a write at the gateway looked simplest. It bounds nothing, since one log entry holds the rows of many
requests, and a 70 KB request already spells out to 10 MB. Interning the names would mend the first row and not the second.
So no stage spells names out: the buffer keeps a schema's bytes, a flush sorts (schema, field) pairs and takes 16,384 metrics a
pass, and a file with many metrics lists them front-coded in its pages. That last part also mends the leak, where
each query decoded every file's whole list to find one name. Files with few metrics keep the list in the index, decoded once.

Sorting metrics by name would have made the flush of overlapping schemas quadratic, as it moved a cursor back
through each row for every field out of order. It is now a counting sort.

## Scans

Charging the old scan as it stood would have turned deaths into refusals, since it held every key of every file of a
region. It now takes one range of keys at a time, about 2 MiB over all sources. A selector with only a name takes its
keys from that metric's chunk headers, when the block directory shows that they are few.

| `sum` over 2M meters in 67 files | CPU of the storage nodes |
| --- | --: |
| 0.3.0 | 1.82 s, 1.55 s |
| Batches (efb90b7) | 1.60 s |
| A key is first compared with the batch's next, and a batch's end is found by bisection (96ec73e) | 0.99 s, 1.02 s |

Asked in turn, the sum took 465 ms before and 275 ms after. One meter took 9.1 and 9.9 ms, and one zone 10.0 and 10.9.
That loss was not traced; the messages' coding changed too.

## What other shapes found

Bodies of 12 to 30 MB with a new measurement, tag name or 250 tag values in each line killed nothing, but showed two more faults.

- A million tag names made a file's index so large that decoding it passed a query's memory, and every query
  failed. An index now lists label names only up to 256 KiB. The first charge for decoding, 30 bytes for each stored byte,
  would also have made an alert count as a long query for being first to open a large file.
- A gateway judged a request large by its rows' bodies, while a schema for each line takes several times as much.

## Left

- A file of 0.3.0 with an index over a 60th of `--scan-memory` fails queries with 422. Only a leak of names makes one.
- A scan pays for the indexes that it loads, and not for those it finds cached, though they may be evicted under it.
- A flush's arrays for each row and its file are still covered by the spare heap and not by a charge.

## The rules in 0.9.0

These add to [the manual](../docs/writing.md).

| Of | Limit | Past it |
| --- | --- | --- |
| A body, decompressed | 32 MiB, or 8 MiB of OTLP. It may have 65,536 gzip members, and 2,097,152 symbols | 413 |
| Its rows, with their labels spelled out | 48 MiB. In remote write and JSON lines that is for each region. OTLP has only the next two limits | 413 |
| All rows, in protocols other than lines | 2,097,152, and a third of `--gateway-buffer`, from 48 to 256 MiB. A histogram's buckets count their labels about once here | 413 |
| All names and labels, counted for each use | 512 MiB | 413 |
| A name | 1,024 bytes, or 3,075 for a metric in JSON lines | 400 |
| A series' labels | 256, or 288 in JSON lines, and 16,383 bytes | 400 |
| A line's fields | 10,000, and 262,143 bytes of values | 400 |
| An OTLP point's buckets | 1,000 | 400 |
| A number | 1,100 characters | 400 |
| A timestamp | The years 1678 to 2262, and within [retention](../docs/removing.md) | 400 |

Each bucket of an OTLP histogram is a row, with all its labels. So a collector's default batch, of 8,192 points with 15 bounds, fits 512 MiB if a series' labels are under 3.5 KB.
Prometheus' names can pass that with a long command line. If a collector gets 413, give its `batch` processor `send_batch_size: 2000` and `send_batch_max_size: 2000`.

A gateway has a thread for parsing larger writes for each 64 MiB of `--gateway-buffer`, up to its cores.
In a smaller container, default heaps and buffers shrink to fit, and the node logs that. A gateway's default budgets also follow `--heap`: its buffer and its memory for queries are 284 MiB each in a heap of 2 GiB, and 85 MiB in 1 GiB. It warns if sizes that you set cannot fit. It does not start with a heap that is larger than its memory.
