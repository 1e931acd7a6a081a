# The shapes that were slowest

## Which gap was worst

Points per CPU-second had made single lines (0.16M) and one-field rows (0.38M) look worst, and wide rows (9.4M) best.
Beside QuestDB without sync, the order was the reverse. These are single runs of 6 to 20 s on six cores of a busy
machine, where repeats differed by 20%, at rates that were not the same for the two stores:

| M points per CPU-second | Skerry | QuestDB, no sync |
| --- | --: | --: |
| 250 fields a line | 5.5 | 5.9, 6.6 |
| One line a request | 0.09, 0.12 | 0.10, 0.07 |
| One field a line | 0.28, 0.36 | 0.26 |
| Back-fill | 2.5 | 2.6 |

Skerry's runs were so short that its compilers took 14 to 24% of its CPU. Back-fill's profile was that of the main
job without the look-ups, so it got no change of its own.

A first pass had QuestDB at 0.14M for one field and 0.83M for back-fill. That was the script's fault: the wide rows
before them had left 250 columns in its tables.

## What was changed

| Shape | Finding | Change |
| --- | --- | --- |
| Wide rows | The buffer had nine bits for a row's length, so a flush walked every longer row to find its end. It then warmed only two of the row's 20 cache lines | The nine bits are a tiny float, and rows are padded to it by 3% at most. A chunk's rows are warmed whole. On one thread, a row's flush fell from 6.6 and 6.5 µs to 4.9 and 4.2 |
| One field | With 3M keys the index is most of a buffer, and doubling its arrays could set off a flush by itself | Large arrays grow by a quarter. 12M rows made 36 files, not 45, and a row's flush fell from 272 to 219 ns |
| Single lines | HTTP threads slept and woke for nearly every request | They nap for a millisecond when busy, as the node's loop does. `epoll` fell from 5.2 to 1.7% of the cluster's CPU |

The first run with naps had a longest wait of 1.7 s, against 0.16 s without. My guess was that 1,024 new connections
were being accepted 16 a turn, so the listener now takes 256. I did not confirm the cause.

@AB@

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
  190 to unpack and look up, and 75 to flush. The cluster spends about as much again twice over, on ticks, copies and
  replaying moved regions. Chaining rows by key and not by series would make the look-up that of line protocol. It was not built,
  since reading one metric would then walk all the metrics of its target.
