# What a sample of remote write costs a gateway

## The problem

On the day's 150 nodes, gateways took 2.0 cores to parse and pack remote write, and their loops 0.6 more to sort, frame and acknowledge rows. A sample was looked up twice: in a table of known labels, and in its region's table of numbers.
The first held 2M of the day's 5M label sets, so about half of the samples were parsed in full. The aim was 280 ns a sample, a third of what it was. **It is missed.** The changes here take off 16 to 25%, and 25 to 30% of the loop's part.

## The roofline

A sample of [the true day](a-true-day.md) has nine labels: 204 bytes, sent as 57. The earlier floor of 150 ns was for 135 bytes on a quieter machine.

| On one thread of a busy machine | ns |
| --- | --: |
| Snappy | 130 to 190 |
| XXH3-128 of the labels | 30 to 40 |
| A read of a table of 200 MB, overlapped with 31 others | 22 to 25 |
| One of 10 MB, for the schema | 10 |
| **Before any row is written** | **190 to 265** |

## The design

- **One table.** `NumberCache` takes the hash of the labels as sent to the key's partition, length and [number](one-numbering.md), in 24 bytes. Lines use it with the hash of the key. [One job at a time](numbers-under-a-backlog.md) writes to it.
  It grows in 64 segments, each with sizes of its own, so they do not all move at once. It holds 5M keys and their schemas in 206 MiB, where the two tables had 233.
- **Rows stay in their order,** unless grouping them leaves a quarter of the runs. A sample is then three words, with its value in them. The loop copies those to their parts' places request by request, and writes all nodes' frames side by side. So it reads what other cores wrote from front to back.
- **The loop looks nothing up.** A row that lacks one number carries the other.

## Each change

The gateway's own classes took 5M series to 12,000 regions on 150 nodes, from bodies to frames and receipts, in ticks of 26,000 samples. There were no sockets and no moves.
All versions ran in one JVM, and took turns every eight ticks, on a machine that other work kept full. Snappy alone took 177 to 189 ns. Each row adds to the one above, and this is one run.

| ns a sample | Parser | Packer | Loop | In all |
| --- | --: | --: | --: | --: |
| 0.8.0's design | 509 | 189 | 226 | 924 |
| The table's numbers, and staged rows (ac0917cf) | 513 | 228 | 189 | 930 |
| Labels are looked up in that table (963dcf06) | 477 | 130 | 194 | 801 |
| A segment's size is kept beside its array, and more of a search is fetched ahead | 443 | 119 | 190 | 752 |
| Frames side by side, and varints with no branch (366d2aec) | 446 | 125 | 181 | 751 |
| Receipts' cache misses overlap (df97cf4a) | 429 | 120 | 162 | 711 |
| Labels are copied once (0bf02211, taken out again) | 449 | 127 | 164 | 740 |

In a run of separate processes, with Snappy at 130 ns, the first and the sixth row took 716 and 497.

| Other shapes, measured in the same way, ns a point | Before | After |
| --- | --: | --: |
| The same, with three other seeds | 775, 954, 887 | 650, 777, 681 |
| 960 regions | 651 | 489 |
| 24 regions and 1M series | 596 | 509 |
| Whole scrapes, 10,000 samples a request | 510 | 469 |
| A site's lines | 113 | 103 |
| Shuffled gzip lines | 121 | 131 |

**Shuffled gzip lines are 2 to 9% dearer in the gateway,** in every run. With 17 rows in a frame, much of it is probably the cache misses of each node's own writer. Storage nodes no longer translate those rows, which is not counted here.

**A cold start got worse before it got better.** With every key new, the loop took 665 ns a row before, and 942 with the first form, which looked each loose row up again and then had answers to learn.
It takes 540 since it looks nothing up and fetches the keys' texts ahead. Those are separate processes, side by side.

For lines, a float of 17 digits is now read once and not twice, and a request's labels are encoded only when they change. Together they took parsing from 86 to 74 ns a point.

## What failed

| Idea | Result |
| --- | --- |
| Leave the labels in the body, and copy them once at the end | Whole scrapes gained up to 40 ns, with another change. Shuffled samples lost 6 to 29 in four runs, and are three quarters of the day's |
| Another Snappy | The shipped library calls two functions for each element. It took 179 ns, against 217 for snappy-java, 221 for aircompressor's Java, and 154 for a trial without branches. On whole scrapes that trial gained nothing |
| Fetch one, two or three cache lines of a search | No difference. The page's translation seems to be the cost |
| Copy a line's values at a fixed size of 64 bytes | Within the noise |

## Not built

| Idea | Worth, by estimate | Why not |
| --- | --- | --- |
| An entry for each series, with its schema's number | 70 ns, and a row could be staged as it is parsed | Neighbouring samples of one key would no longer share a row, and such fleets would need ten times the entries. [It was weighed again](#a-second-round) |
| Keep the compressed body in place of the labels | A third of the 300 bytes that a sample allocates | Every request that touches a moving region would be decompressed again on the loop. With 960 regions that is most of them |

So a gateway allocates as much for a sample as it did, and under a backlog as much of it survives.

## Wrong guesses

- **That a large array's length is free to read.** All 64 start at like addresses. Moving it out came with 34 ns in the parser, though the two changes of that row were not measured apart.
- **That the look-ups were most of the cost.** They were a third. The rest is Snappy and a dozen steps of 10 to 30 ns.

## A second round

In the day's profile on 12 nodes a sample still took 665 ns before the loop. **The aim of 280 is missed again:** this round takes off about a fifth.

- **Searches go in batches of 128.** The reads that fetch their slots have nothing between them, three slots are compared with no branch, and the tenth that go further fetch again together. Before, each of those was a miss by itself.
- **Labels stay in the decompressed body,** which is a new array that the rows keep. If they are under half of it, they are copied out.
- **Samples that share no row are added by columns.** A metric's name is found by six words, and a float's zeros are taken off by multiplying.

`tools/bench/gateway-cost` gives one gateway its third of all the day's senders, and checks the frames. Two builds ran in one JVM and took turns every four ticks, on a machine that other work kept full.

| Parser and packer, ns a point. Three seeds | 150 nodes, before | After | 12 nodes, before | After |
| --- | --- | --- | --- | --- |
| Shuffled samples | 620, 599, 936 | 474, 468, 679 | 518, 621, 844 | 477, 480, 600 |
| Whole scrapes | 461, 446, 781 | 339, 335, 641 | 388, 463, 742 | 349, 334, 524 |
| A site's lines | 115, 109, 143 | 95, 96, 110 | 98, 121, 144 | 98, 95, 104 |
| The same with gzip | 173, 164, 240 | 153, 150, 174 | 148, 171, 211 | 157, 152, 163 |
| Shuffled gzip lines | 104, 99, 146 | 98, 99, 141 | 89, 103, 129 | 103, 95, 107 |
| The loops, in cores for the day | 0.33, 0.35, 0.61 | 0.31, 0.34, 0.56 | 0.19, 0.21, 0.28 | 0.18, 0.20, 0.28 |
| In all, in cores | 1.89, 1.85, 2.93 | 1.54, 1.56, 2.33 | 1.50, 1.77, 2.40 | 1.43, 1.43, 1.82 |

The first run on 12 nodes is worse for both kinds of gzip lines, which was not traced. Shuffled gzip lines gain only in the packer.

| Each change against the one before, one run each | Before | After |
| --- | --: | --: |
| Batches, labels left in the body, names and floats: a shuffled sample | 809 | 700 |
| Nothing between the fetching reads, and stamps read together. With the row above, 9c996d7b | 676 | 631 |
| Columns (8e098046) | 586 | 566 |
| A float of 17 digits is rounded from the digits that were read (f9faeff8): a line's point, parsed | 105 | 87 |
| Shorter code for varints: the loops' cores | 0.322 | 0.324 |
| Counting a cut's rows with no branch: the same | 0.288 | 0.291 |

### What stands in the way

| A sample in the day's profile on 12 nodes, before the columns | ns | Its floor |
| --- | --: | --- |
| Snappy, and zeroing its array | 144 | A shuffled sample has 17.7 elements, and each one's place depends on the last. A loop in C that only walks them took 75 ns, where the library took 119 |
| Finding the sample, and hashing its labels | 48 | |
| Searching for the key | 79 | One read of 200 MB, overlapped as well as it can be, took 16 to 24 ns, and two lines 26. Java cannot fetch without waiting |
| Name, value and row | 125 | |
| Schema, route and runs | 93 | |

The first three are 270 ns, and no layout of rows changes them. Huge pages are on already: without them that read took 50 ns.
A sample allocates 322 bytes where it took 267, of which 204 are the body. Zeroing those takes 10 to 18 ns, and the collector had 0.02 cores on 12 nodes.

| Tried or weighed | Result |
| --- | --- |
| Snappy in Java with no branches, copying 32 or 64 bytes by words; by `arraycopy` | 167 and 169 ns; 249. The library took 163 |
| The same with the Vector API | 138. It is not worth an incubator module |
| Eight segments, one array, or a `MemorySegment`, so that no array's length is read | 34 to 36, 24 to 26 and 58 to 61 ns for two lines, against 33. The tight loop alone gives 26 |
| An entry for each series | Not built. It would save the name and the schema, about 60 ns. But a fleet with ten metrics to a label set would need ten times the memory, which the national day already lacks |
| The schema's number in the key's entry | Not built. The same gain, only where a label set has one metric, for a third more memory |
| Rows staged as they are parsed, with no `RoutedRows` | Not built. Nearly every request has a new key or a moving region, so both forms would stay. Columns, which remove most of the same work, gave 3% |

**Wrong guesses.** That instructions were the cost, in the loop and in adding rows: three changes that removed many gave 0 to 3%. And that the arrays' lengths made searches slow.

## A third look

A calm national gateway took 1.1 cores for 1.7M points a second, against a limit of 0.27. **A sample still takes about 420 ns before the loop, and the aim of 280 is missed.**

| Thousandths of a core, at 7cf5fdc7 | |
| --- | --: |
| Snappy | 105 |
| The rest of parsing and packing remote write. Of all look-ups, lines' included, 74 | 175 |
| Inflating, parsing and packing lines | 118 |
| The rest of the HTTP threads: the kernel, waking and handlers | 172 |
| The loop: ticks; receipts; messages of reads; polling, sockets and the rest | 64; 21; 50; 82 |
| Reads' own threads | 110 |
| The witness file's thread | 35 |

Nothing in the source stood out that the two rounds above had not tried. The one large gain was in [how the JVM compiles it](trained-code.md).

| Tried or weighed | Result |
| --- | --- |
| Keep libdeflate's state from one body to the next | 155 and 152 ns a point became 150 and 150. That is a thousandth of a gateway, for native memory to look after. Dropped, and [kept later](a-quarter-of-the-day.md#the-changes) |
| Keep the witness file open | Opening it is 0.7% of a gateway. Not measured, and dropped: a file that someone deleted would stay lost until a restart |
