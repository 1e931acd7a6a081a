# Not parsing the labels of a known series

Since 0.9.0 this table is [the one that holds keys' numbers](cost-of-a-sample.md), and it no longer rests.

## The problem

Remote write repeats every label with every sample. A gateway checked the labels, built the key, found the partition label and hashed
the key, and then sent a number in its place. In Tidewire's day, parsing 2M samples a second took 0.63 cores, where 3M points of lines took 0.15.

## The roofline

Nanoseconds on one thread of a busy machine:

| | 6 labels | Prometheus | 15 labels |
| --- | --: | --: | --: |
| Bytes a sample, as sent and decompressed | 33, 135 | 51, 430 | 85, 400 |
| Snappy alone, which the sender chooses | 71 | 137 | 207 |
| 128 bits of XXH3 over the labels | 15 | 80 | 80 |

A read of a 16 MiB or 1 GiB table took 166 or 325 ns when each waited for the last, and 10 or 15 when they overlapped.
So a table can pay only if series are looked up many at a time. Snappy, a hash and such a read come to 100, 230 and 300 ns, before the name, the value and the row.

## Options

| Option | Verdict |
| --- | --- |
| A tighter loop over the labels | Not built. [It is tight already](remote-write-labels.md), at 11 to 14 ns a label. Counting its instructions promised a quarter of that |
| A table that holds the keys | Not built. It takes 300 bytes and five cache lines for each long key |
| The hash of the labels as sent stands for the key, in the numbering too | Not built. A miss would be hashed once and not twice, but one key could get a number for each way of spelling it |
| **A table from that hash to the key's hash, length and partition** | Chosen (a97cd2cf). It takes 32 bytes for each set of labels, whatever the metric |

## The design

The parser takes 32 series at a time. It finds each one's sample from its end, hashes the bytes between the name and the sample, and touches their buckets.
A known series keeps those bytes as they are. The same code that parsed them the first time makes the key if someone asks, as for a new leader or a resend. That took 0.004 cores in the day.

It cannot change what is stored:

- Only bytes that were parsed as whole, sound labels are entered, so a wrong guess at where the sample starts finds nothing.
- The request's own labels and the replica label go into the hash. Nothing has to be cleared when a setting changes.
- A sample that may be past retention or too far ahead, and every error, takes the old path.
- The hash has 96 bits and a secret seed. Threads share the table with no lock, and an entry that is half written matches nothing.

A token with a limit on new series does not use it, since the gateway's loop reads each of its keys. Remote write 2.0 has no run of label bytes to hash.

The table has an eighth of `--gateway-buffer`, which is 2M entries by default. A full bucket takes one newcomer in four: senders go round their series in order, so if it took each, a fleet too large for it would never be found.
A miss costs 15 to 20% more than having no table. So after 65,536 series of which two thirds found no room, a parser does without it for seven times as many (aee43147).

## Figures

Nanoseconds a point, from the body to routed rows: medians of 25 rounds of one thread's CPU time, with the versions loaded into one JVM and run in turn. Two copies of one version differed by up to 10%.
"Prometheus" and "vmagent" are bodies captured from 2.42 and 1.79, which scraped 80 targets with Kubernetes-like labels.

| Body | 0.6.0 | Now | With a table of two entries | The same, never resting |
| --- | --: | --: | --: | --: |
| 6 labels | 293 | 221 | 328 | 341 |
| 15 labels | 622 | 401 | 551 | 655 |
| 15 labels, a device's ten metrics together | 315 | 187 | 275 | 284 |
| Prometheus | 639 | 369 | 649 | 720 |
| vmagent | 506 | 299 | 558 | 562 |
| Grouped lines | 25.0 | 26.6 | | |
| Shuffled gzip lines | 62.8 | 49.1 | | |
| OTLP, gauges of devices | 246 | 219 | | |
| OTLP, services with histograms | 991 | 505 | | |

Lines now hash their keys here, which the storage nodes did before. Remote write 2.0 took 665 and 722 in this run, and 674 and 652 in another.
Of these bodies, 4.9M points were compared with the old parser's, half with a replica label and request labels. Names, keys, partitions, times and values were the same.

**The gain in the day is smaller.** In one profile each, parsing remote write fell from 0.63 to 0.54 cores, of which Snappy is 0.2. The day's series have only six labels.

## Changes beside it

| Change | Gain |
| --- | --- |
| Gzip is inflated once (47335da7). It had been [inflated twice](bugs/gzip_fast_path_drops_members.md) to find where a member ends, which another call of libdeflate reports. That call needs aircompressor's internal loader, so a test checks that it loads | The gzip row above |
| A bucket's key is its point's key with one label put in (f6423de5). Three lists of labels had been merged and encoded for each | Most of the last row |
| A replica's mark is made as the key is. The whole request had been copied, hashed and partitioned again | Not timed |
| Neighbouring rows share a key | [A batch that was refused](bugs/large_batch_for_one_region_refused.md) |

## What gave nothing

None of these was committed.

| Idea | Result |
| --- | --- |
| Hash and compare metric names word by word | 228 against 220 with 6 labels, and 358 against 363 for Prometheus |
| The native XXH3 | 24 ns against 15 for 85 bytes, and 58 against 80 for 400. The call costs what the vectors save |
| Leave out the name's look-up, or the float's conversion, to see what they cost | 7 to 8%, and 2 to 3%. No one step is worth much now |
| Fewer system calls in HTTP | There are none to spare. A request of the day took 1.02 reads, one write and a quarter of a sleep, on an overloaded machine |
