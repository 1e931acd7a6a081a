Superseded in part: [the compiler ignored most trained profiles](warm-up-and-profiles.md).

# Code that is compiled from a training

## The problem

A large local cluster, and a gateway that is started by itself, [compile their trained methods before the load](crowded-machine.md). A gateway's profile showed calls of methods of nine bytes, in optimized code.
So two gateways of one cluster shared a sixth of the day, one with no cache at all. **The trained one took 12 to 17% more, for good,** since a JVM never compiles a method again unless it traps.

`-XX:+PrintInlining` gave two causes.

- **"Never executed."** The compiler inlines no method of over six bytes that has neither run nor been compiled. Before the load nothing has run, so the order of the queue decided. That was 456 calls.
- **"Low call site frequency."** A method's profile is that of its first few thousand calls. In training those all come before any key has a number, so the path of known keys counts as rare.

## What was tried

Two or three gateways of one cluster each had their own options, and equal shares of 0.14 to 0.16 of the day, on four busy cores. Figures are ns a point of all threads but the optimizing compiler's, in windows of 20 s from the second minute. Compare only within a block.

| | ns a point | CPU-seconds until all is compiled |
| --- | --- | --: |
| Compiled before the load | 963, 997, 961 | |
| No cache | 838, 850, 849 | |
| | | |
| Compiled before the load | 1,127, 1,104 | |
| The same without `SkipTier2IfPossible` | 1,113, 1,034 | |
| The cache, with nothing compiled early | 1,088, 1,023 | |
| | | |
| Compiled before the load | 1,150, 1,105 | 17 |
| And `MaxTrivialSize=35` | 1,095, 1,030 | 23 |
| And that and `MaxInlineSize` at 70, with `InlineFrequencyRatio=0.02` | 1,050, 970 | 36 |
| | | |
| Compiled before the load | 1,257, 1,264, 1,139 | 17 |
| **And `MaxTrivialSize=35`, with `InlineFrequencyRatio=0.02`** | 1,089, 1,079, 1,037 | 23 |
| The same, and a training that begins with 4 s of a small fleet | 1,064, 1,101, 1,025 | |

`MaxTrivialSize` exempts small methods from both rules. The ratio lets a call that is made once in fifty count as hot.

**The chosen options take 9 to 15% off a gateway.** Their price is a third more compiling, so a gateway that [restarts beside another](gateway-warm-up.md) may open a few seconds later. The larger sizes would pass its 20 s.
On four busy cores it opened after 29 and 25 s, against 31 and 22 without them. The longest waits of its first second were 96 and 108 ms, against 153 and 116.
The small fleet was meant to give profiles of known keys. The cold training cluster took 2 s to answer it, so those came too late.

## Storage nodes with no trained profiles

Three storage nodes shared 0.04 of the national day, in one run on a busy machine. These are millicores of the loop, scans and flushes, in three windows of 80 s from second 140.

| | Millicores | The optimizing compiler's |
| --- | --- | --- |
| The cache as it was | 343, 360, 382 | 10, 12, 8 |
| The two options | 329, 371, 350 | 16, 14, 10 |
| `-XX:-AOTReplayTraining` | 325, 317, 346 | 44, 30, 20 |

So a node that lives long might save a further 6% without the profiles. That is little more than the windows differ, and it would start more slowly, so they stay.

## The other roles

Two storage nodes and two followers of the log shared 0.13 of the day, one of each with the options. A second run swapped them. Figures are thousandths of a core, over 80 s from second 70.

| | Without | With |
| --- | --- | --- |
| A storage node's loop | 141, 132 | 125, 117 |
| Its scans | 134, 117 | 130, 109 |
| Its optimizing compiler | 23, 23 | 36, 25 |
| A log node's loop | 64, 60 | 56, 53 |
| The loop of a storage node with a crowded machine's options, with `MaxTrivialSize=35` alone, on a tenth of the day | 104, 99 | 99, 97 |

So loops gain 11 to 12%, and every role has the options but a crowded machine's storage nodes. Their gain is within the noise, and 150 compilers share that machine's cores.
The training keeps the JVM's own values, as it had in these runs. All of them compiled before the load. Storage and log nodes that are started by themselves do not, and were not measured.

## Wrong guess

**That trained code is as good as any once it is optimized.** Every earlier trial of the caches measured how soon a node was quick, and none how quick it then was.
