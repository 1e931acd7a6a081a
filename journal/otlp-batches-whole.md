# A large OTLP batch, logged whole

## The problem

Each bucket of a histogram is a series with all of its resource's labels. So a collector's default batch of 3 MiB spells out to 85 MiB or more, and a log entry holds 48.
0.9.0 [sent such a share in pieces](otlp-names-as-sent.md#a-share-that-fits-no-log-entry), of which readers saw some, and a crash left some.

## Options

Only the last was built.

| Option | Against it |
| --- | --- |
| Refuse it | No stock sender divides a batch. It drops it after a 413, and resends it unchanged after a 503 |
| One entry of up to a message's 128 MiB | Prometheus' names pass that, and log nodes' memory is sized by the entry |
| The gateway has the keys numbered in earlier pieces, and then sends rows by number | A table is full by its spelled bytes, so that very request ends the numbers. After a failover it must start again |
| Compress the frame and the entry whole | Each side holds all keys spelled out, several times |
| **Pack the keys as a table does, and define them in entries without rows** | One more layout of a part and of an entry |

## How it works

A table already keeps a repeated label as a reference. If a request's rows pass 48 MiB, its parts have their keys in that form, and the limit on a share counts them so.
The leader spells out one key at a time. It logs the new ones a page to an entry, packed and twice, as it does all definitions. Then it logs one entry with every row.

Definitions add no point, so a log that ends among them has stored nothing, and the resend finds them numbered. The entries are applied one to a turn of the loop.
A leader whose numbers are provisional starts a new table first, since a manifest may have to spell those out.

I expected the table's memory to be the obstacle. It is packed, and only the way there was not.

## Cost

8,192 histograms with 15 buckets into one region, on real processes. These are single runs on 18 cores at a load average of 80. The last column is the longest wait of one-line writes to the same region.

| Labels of the resource | Answered in | With `--small` | Small writes |
| --: | --- | --- | --- |
| 10 | 2.0 s, resent 1.5 s | 1.9 s, 1.5 s | 1.1 s |
| 20 | 2.3 s | 2.4 s | 1.4 s |
| 32, about 1.8 KB | 3.4 s, resent 2.7 s | 3.4 s, 2.8 s | 2.2 s |
| 40 | 413 | 413 | 0.02 s |

Writes to another region of the same node wait too, as they did in 0.9.0. With 10 labels their longest wait was 1.2 to 2.2 s in two runs, against 0.5 to 0.9 s in one run of 0.9.0. With 32 it was 2.1 to 3.4 s, against 2.5 to 2.7 s.

The leader then spelled out all keys in one turn, and the bound on a request was 256 MiB. That [failed healthy nodes over](bugs/large_otlp_batch_fails_over_healthy_node.md), so it now takes many turns, and the bound is 512 MiB as in 0.9.0. The gateway still takes one.
Other writes pay one test of a flag.
