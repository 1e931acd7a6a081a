# Fewer, larger log nodes

## The problem

On Tidewire's day, 14 log nodes took 2.3 to 2.8 cores. Much of that is paid by the node: its compiler, its scrub, its syncs, and a message from every storage node to each leader at every tick.
Fewer nodes could not hold the topics. Every segment gives each region an extent of about 200 bytes, and more topics keep more segments.
By arithmetic, 60 topics of 1 GiB would take up to 2.3 GB of index, and a replay up to 960 reads of 5 KB.

The aim was one core. **It was missed:** the day's log now takes 1.8.

## The roofline

The benchmark is `tools/bench/log-cost/run`. It gives real log nodes 150 clients, 12,000 regions, 750,000 entries of 60 bytes a second, and the day's confirmations and replays.
So three copies journal 150 MB/s. From its profile, the work that this design cannot avoid is:

| Work | Cores |
| --- | --: |
| The kernel's TCP | 0.12 |
| Writing and syncing the journal | 0.07 |
| Writing files of runs, with their checksums | 0.11 |
| Judging and sorting 2.25M records | 0.10 |
| All | 0.4 |

## Making the index linear

| Option | Verdict |
| --- | --- |
| Keep the index on disk | Every question about pins, gaps and damage becomes asynchronous, and a replay still takes 960 reads. Not built |
| Index the journal by topic, and regroup each topic from disk | Probably the cheapest, with two writes of each byte and no sorting on the loop. But it needs a new stored format beside the old one, and a replay would scan up to a segment. Not built |
| Merge each topic's runs into files of its own | Built. Copies of committed entries may already overlap, so it needs no new format and no atomic step. It writes each byte a third time |
| Segments that grow with the topics | Built. Nothing is written again, but it takes 4 MiB of memory a topic |

The node uses larger segments as far as its heap allows, and merges when that is not enough. In `MergeTest`, as first written, a region had 61 extents with 12 topics and 121 with 24. With merges it has under 12 with either.

Three details matter for safety. A merged file takes the generation of its oldest part, so a purge and the budget see it as that old. It takes only entries that are applied, sound and held once, so it
can neither outrank a repair nor revive entries that a forced recovery cut off. And a topic stays charged for the parts until their files go, or a quiet topic could pin files that counted toward no budget.

On real processes, 0.6.0 and this code took turns on one cluster of 40 topics, four times, each killed without a flush. The new code merged in both its turns, and the count and sum of 1.1M points were right.

## What each step gave

Each row is one run of the benchmark, on four to six cores of a busy machine.

| Code | Nodes and heap | Cores | Of which the collector | A tick's last receipt, p50 in ms |
| --- | --- | --: | --: | --: |
| Before (2b7183d9), from a profile | 14 of 1 GiB | 2.06 | 0.23 | |
| Merges (d18d60fa) | 3 of 1 GiB | 2.87 | 0.85 | 39 |
| And fewer objects, with segments of 64 MiB for 32 | 3 of 1 GiB | 1.37 | 0.06 | 19 |
| And segments of 240 MiB, so no merges | 3 of 3.75 GiB | 1.18, 1.18 | 0.04 | 21, 52 |

In the third row merges had only just begun, and took a sixth of the bytes. In the second they took all, for 0.33 cores.

**The wrong guess was that only memory grew with the square.** So did the extents made each second, and each cost about 15 µs, mostly in the collector. An extent took about twenty objects on its way to a file.
Blocks are now chained inside their slabs, a file lists its extents in an array, and damage has a bit set only once there is some.

Two smaller things came from the day's profile:

- The scrub read each run of a few KB past the page cache by itself, for 0.18 cores. It now reads 256 KiB at a time, and takes under 0.02.
- Timing a sync or answering a ping opened a file of `/proc`, for 0.10 cores. Each thread now keeps it open.

## The whole day

One run each, in seconds 130 to 160. The rest of the system changed between them too.

| Commit | Log nodes | The log's cores |
| --- | --: | --: |
| 2b7183d9 | 14 | 2.8 |
| 756a6457, with merges alone | 3 | 2.1 |
| f3097422 | 6 | 1.8 |

Of the last, the loops take 1.0, of which about 0.35 are sockets and naps. Files of runs take 0.29, the journal 0.21, the compilers 0.14 and the collector 0.10.
Three nodes have not run the day with the final code.

## Tried, and left out

**One Raft message for each peer** (45170c7f, removed in 71d43ab9). It was expected to save 0.3 to 0.5 cores. Three pairs ran side by side, with 60 topics on three nodes, six clients and 150,000 entries of 150 bytes a second.

| | Messages a second | The loops' millicores |
| --- | --- | --- |
| A message for each topic | 24,300; 23,500; 23,600 | 433, 424, 408 |
| One for each peer | 4,400; 3,900; 4,200 | 440, 410, 418 |

A turn's messages to a peer already leave in one write, and twenty in a row are coded from warm caches. A bundle still codes each topic's fields. Its entries must also be copied out, or a quiet topic's tail would keep whole bundles alive.

**Sorting entries every 200 ms instead of 500,** so that fewer messages outlive a collection. Survivors fell from about 8 MB to 5, but a pause took 5.8 ms against 5.5, in one pair of runs.

## What is left

The benchmark collapsed in five runs, on four cores that the clients shared with the nodes: once on the earlier code with 14 nodes, and once because it then started cold at the full rate.
In the four on the new code, clients had spilled their batches into an append for each topic. That makes ten times the messages, and the log did not catch up again within the run.
The clients now run at a low priority, which hides this and does not mend it.
