# The shapes that were slowest

## Which gap was worst

Points per CPU-second had made single lines (0.16M) and one-field rows (0.38M) look worst, and wide rows (9.4M) best.
Beside QuestDB without sync, wide rows seemed to be the ones that lost. These are single runs of 6 to 20 s on six cores of a busy
machine, where repeats differed by 20%, at rates that were not the same for the two stores:

| M points per CPU-second | Skerry | QuestDB, no sync |
| --- | --: | --: |
| 250 fields a line | 5.5 | 5.9, 6.6 |
| One line a request | 0.09, 0.12 | 0.10, 0.07 |
| One field a line | 0.28, 0.36 | 0.26 |
| Back-fill | 2.5 | 2.6 |

Skerry's runs were so short that its compilers took 14 to 24% of its CPU. Back-fill's profile was that of the main
job without the look-ups, so it got no change of its own.

Both of QuestDB's wide runs failed their row count, which I overlooked until the same happened in the
[published table](benchmarks-at-24-regions.md#other-shapes). There, with warm nodes, wide rows are well ahead and one-field rows are the only
shape behind. So these short runs pointed at the wrong shape.

A first pass had QuestDB at 0.14M for one field and 0.83M for back-fill. Those runs used the tables that the wide rows
had left behind, and failed their counts too. Each workload now gets fresh tables.

## What was changed

| Shape | Finding | Change |
| --- | --- | --- |
| Wide rows | The buffer had nine bits for a row's length, so a flush walked every longer row to find its end. It then warmed only two of the row's 20 cache lines | The nine bits are a tiny float, and rows are padded to it by 3% at most. A chunk's rows are warmed whole. On one thread, a row's flush fell from 6.6 and 6.5 µs to 4.9 and 4.2 |
| One field | With 3M keys the index is most of a buffer, and doubling its arrays could set off a flush by itself | Large arrays grow by a quarter. 12M rows made 36 files, not 45, and a row's flush fell from 272 to 219 ns |
| Single lines | HTTP threads slept and woke for nearly every request | They nap for a millisecond when busy, as the node's loop does. `epoll` fell from 5.2 to 1.7% of the cluster's CPU |

The three changes then ran against the same tree without them, in turn, three times each on a quiet machine. Runs were 14 s
after 14 s of warm-up, four clusters at once, with every point checked. Thousands of points per CPU-second:

| Shape | Without | With | Medians |
| --- | --- | --- | --: |
| One line a request | 95, 96, 103 | 108, 120, 102 | +13% |
| Wide rows | 4,652; 5,103; 5,099 | 4,941; 5,414; 4,799 | −3% |
| One field | 350, 386, 402 | 387, 445, 375 | 0% |
| Shuffled, 100 lines | 2,632; 2,831; 3,066 | 2,852; 3,241; 2,814 | +1% |

So only single lines gained by more than the runs differ. The gain for wide rows on one thread, which should be
about 5% of the cluster, did not show. One-field rows made 58 or 59 files where they had made 71 to 75, but the runs ended
before any compaction, which is where fewer files should pay.

## A regression that the naps brought

The first run with naps had a longest wait of 1.7 s, against 0.16 s without. I guessed that 1,024 new connections were being accepted
16 a turn, raised that limit to 256, and pushed it without running again. The runs above still had waits of 1.1 to 1.3 s. That
is 1,024 naps, which fits a listener that takes one connection a turn whatever the limit. With a thread of its own that never
naps (`c01b3fd`), the longest wait was 0.16 s again, in one run.

## What gave nothing

None of these was committed. Figures are nanoseconds a row on the busy machine.

| Idea | Result |
| --- | --- |
| Pack and unpack labels without branches, keeping the last row's texts as words | Packing 65 against 70, unpacking 68 against 39. I had blamed mispredicted branches, and was wrong |
| Load large batches at once, while they are in the cache, and skip the inbox | Applying took 11.5% of the cluster's CPU against 10.6% for line protocol, and 19.3 against 19.2 for remote write |
| Read through the slots and keys of an index that is too large to read whole | 178 against 192 for remote write, and 173 against 151 for line protocol, in runs whose other steps differed as much |
| Warm wide rows a strip of 64 fields at a time | No better than warming them whole |

## What is left

- **Single lines** are bound by the kernel. Sending the answers is 44% of the gateway's CPU, and nearly half of that is waking
  the client, which loopback charges to the sender.
- **Remote write** is not faster. On one thread a sample costs about 550 ns: 210 to parse (a third of that in Snappy), 75 to pack,
  190 to unpack and look up, and 75 to flush. The cluster spends over twice that, since it also pays for ticks, copies and
  replaying moved regions. Chaining rows by key and not by series would make the look-up that of line protocol. It was not built,
  since reading one metric would then walk all the metrics of its target.
