# What is left in a storage loop

## The problem

On 150 nodes the storage loops took 5.2 cores in a profile, and 1.8 on 12 nodes for the same rows. [Earlier work](cold-loops.md) had blamed their 145 wake-ups a second. The aim was to halve them. **They fell by about a tenth.**

| Cores at the full shape, with the profiler's overhead | |
| --- | --: |
| The kernel: waking, receiving and sending | 1.2 |
| Taking frames apart and coding entries | 1.0 |
| Committing and applying entries | 0.8 |
| Reads | 0.9 |
| The codec | 0.4 |
| Chores and heartbeats | 0.3 |
| Netty, timers and the rest | 0.6 |

No method had over 2%. The floor is still the kernel's share and about 0.4 cores for the rows.

## Method

A slice of 12 or 16 storage nodes, each with the full shape's bytes, ran a cold day on five cores with three gateways and 60 topics. Groups of four nodes had different builds in one cluster, beside other work.
Figures are a group's cores from second 45 to 105, scaled to 150 nodes. Each is one run, and equal groups differ by about 6%. Compare only within a row.

Attaching the profiler makes a node compile much of its code again, so its stacks overstate unoptimized code and the compiler. `perf` with `jcmd Compiler.codelist` does not, and gives each sample's tier.

## The compiler's options had turned its intrinsics off

A sixth of a core went on making lambdas, by calls into the JVM, even in optimized code. There were two causes.

- **`PerMethodTrapLimit=0`** was meant to compile rare branches at once. It also makes the compiler give up each intrinsic that may trap. The profile had calls for allocating a lambda, checking an index and copying an array of objects. The limit is now 1.
- **A small `InlineSmallCode`** keeps any method that is already compiled from being inlined where it is not hot. That included the two halves of a lambda's constructor, which are now always inlined.

`ByteWriter.reserve` and `ByteReader.skip` had 57 and 52 bytes, where the limit was 50. Their rare paths are now methods of their own.

## Each change

| Change | Loops before | After | Verdict |
| --- | --- | --- | --- |
| The trap limit alone | 3.88, and 1.31 of C2 | 3.89, and 0.99 | Kept |
| With lambdas inlined, the codec on bare arrays, and rows' times noted in runs | 3.97 | 3.56 | Kept |
| The same with [no resend at a fence](fences-in-batches.md), in three more runs. The last two were overloaded | 3.86, 5.55, 6.48 | 3.67, 5.00, 5.85 | Kept |
| `Tier2InvokeNotifyFreqLog=7`, in those two | C2 1.61, 2.52 | C2 1.87, 2.07 | Not shown |
| Over twice the inlining | 3.89, 3.56; C2 0.99, 1.02 | 3.38, 3.57; C2 1.74, 1.46 | No gain in all |
| Training without inlining (2e1ff6e8) | 3.67 | 3.34 | Removed: see below |
| `Tier2ProfileDelayFactor=2000` | 2.88; C2 1.04 | 3.06; C2 1.04 | No gain |
| A tick's frames are taken apart together, once the last has come | 3.56, 3.57 | 3.73, 3.90 | Worse |
| The same, with a nap of 1.5 ms after the first | 3.56, 3.57 | 3.84, 3.93 | Worse |

The second row's three changes were not measured apart. In two profiles of the full shape, noting times fell from 0.27 to 0.16 cores, and decoding messages from 0.26 to 0.17.

**The codec** now reads and writes its tags itself, in 70 lines. [The library's streams](message-codec.md) cost a buffer, three objects and their layers for each message. The bytes are the same, and the library still checks them in tests.

**Holding frames** was switched every 2 s on the same nodes. It raised wake-ups from 110 to 140 a second, which we did not explain, and a slice's frames come closer together than the full shape's. So it is weak evidence. It was a patch of 40 lines, and is not committed.

**Training without inlining** had 4,700 methods optimized before the load, in place of 2,700. But on four nodes with the usual options, loops took 2.50 against 2.12, and scans a sixth more.
In one run on 12 nodes the reading of a word from an array was two real calls, for 0.7 cores. Those are now always inlined, too. It also lengthened the full shape's start from 84 to 95 s.

## A node that joined before it had compiled

A warm-up ended once the compilers had finished less than 50 ms of work in a second, or after a minute. On a busy machine a starved compiler passes that test.
A method that waits for the optimizing compiler is not given to the first one, so it is interpreted meanwhile, and under load that compiler has a third of the cores at a low priority.

In one run two of 16 nodes joined so. Their group's loops took four times as much as the others, and every shuffled write was 43 s late. A warm-up now lasts until the compiler's thread sleeps, or for three minutes.
With that thread starved from second 3 to 18, the old warm-up ended after 10 s and the new one after 29, in one run each.

## Spelled keys

On the national day, loops spent 40% of their time on looking up keys that gateways had spelled out. Each look-up waits for a slot, an entry and a text, one after another. A node now takes each of those steps for 256 keys before the next.
In one thread, with 60 tables of 100,000 keys, a key took 880 to 975 ns before and 560 to 650 after, in five alternating rounds. A fourth step, for the labels that a text refers to, gained nothing.
**The gain in a cluster is not shown.** The next profile of the full shape had about three times as many spelled keys, at no less for each.

## The log

The scrub opened an index file, past the page cache, for each region's few KB of slots. It now reads ahead, and its threads fell from 0.18 to 0.05 cores between two runs of the full shape.

## What stands in the way

| | Cores | Why it stays |
| --- | --: | --- |
| The kernel | 1.1 | A wake-up costs about 40 µs and a send 25 to 40. Only fewer gateways, leaders or ticks would spare them |
| Coding rows again for the log | 0.4 | A gateway could send them coded, at about 0.15 cores on its own loop. That needs a second kind of frame for the upgrade |
| The optimizing compiler | 0.7 to 1.0 | A node optimizes 95 methods a minute, for 7 ms each. Half are trained methods that the warm-up missed, since the JVM does not queue one that waits for the first compiler. Pausing for 1 ms after each class cut those from 671 to 386 on an idle machine |
| The review of memory, and heartbeats | 0.25 | Rarer ones would notice faults later |
| The log's files of runs | 0.35 | Most is this virtual machine's price for a fresh page. Past the page cache, each move would read a hundred pieces from disk |

## Wrong guesses

- **That wake-ups are most of the cost.** Slices that woke 111 and 81 times a second cost about the same, though in different runs, and thirty more wake-ups by a timer cost 0.2 to 0.3 cores.
- **That entries are applied one at a time to cold regions.** An answer of the log brings each region about ten.
