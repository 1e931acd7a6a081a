# Direct fan-out against cells

## The problem

A shuffled request reaches every storage node, so frames grow as gateways times nodes. The first design
assumed 20 gateways for 150 nodes, and proposed cells of 32 nodes with one relay each. A first run of 150 small
nodes made 42,000 points per CPU-second. A profile of ten such nodes showed sockets, wake-ups and message
coding far ahead of any work on rows.

## What was built

| Design | How | Commit |
| --- | --- | --- |
| Fixed | Each gateway ticks at most every 10 ms, on its own clock | `f8a4ccf`, behind properties |
| Aligned | Ticks fall on wall-clock multiples of a period that doubles past 24 nodes and again past 72 | kept |
| Cells | Aligned, and sent through the first of every 32 nodes, which gathers for 4 ms each way | `f8a4ccf` and `f9e01dd`, removed in `7c9b349` |

The relay wrapped the network, so neither end of the write protocol changed.

## Figures

`bench/scaling NODES --shuffled` at `1112489`: 80 regions and 33,333 points/s a node, 1,000 lines a request, a
move a second, every point checked. One run each, of 12 s after 11 s of warm-up, on one otherwise idle 32-core
machine. All JVMs ran with `--small`, without the optimizing compiler, so the figures compare with each other and with
nothing else. Messages are those of all roles.

| Nodes | Gateways | Design | Messages a second | Points per CPU-second | p99 wait, ms |
| --: | --: | --- | --: | --: | --: |
| 10 | 2 | Aligned | 2,961 | 372,000 | 17 |
| 40 | 5 | Fixed | 43,403 | 231,000 | 32 |
| 40 | 5 | Aligned | 32,630 | 293,000 | 44 |
| 40 | 5 | Cells | 20,225 | 316,000 | 51 |
| 150 | 19 | Fixed | 241,499 | 192,000 | 475 |
| 150 | 19 | Aligned | 159,945 | 200,000 | 797 |
| 150 | 19 | Cells | 94,053 | 244,000 | 299 |
| 150 | 3 | Aligned | 73,038 | 358,000 | 106 |

The three runs with 19 gateways used 20 to 25 of the 32 cores, and their waits mostly show that. During the aligned one
the host also withheld CPU (85 s of waiting, against 10 and 13), so its figure is probably too low.

## The decision

Cells do win among equal numbers of gateways: by 8% with five and 22% with nineteen. But the premise was wrong.
One gateway process took over 12M points/s, so the whole peak needs one and two spares, not twenty. Three
gateways sending directly beat nineteen with cells by 47%, and are within 4% of the ten-node cluster. Cells would
also put a second node in every write's path, with its own failure handling, which the trial lacked.

So fan-out is direct, and the advice is few, large gateways. With a gateway for every eight nodes, efficiency falls by
46% from 10 to 150 nodes, well past the 25% that was the aim. Cells are worth building again for a cluster that needs ten
gateways or more, which by these figures means upwards of 50M points/s.

## Wrong guesses, and what was not measured

- The pacer first gathered writes only when they overlapped. With many gateways each sees too few requests to overlap, and so
  each would have fanned out at once. Reaching many nodes now counts as busy too.
- A first comparison at 40 nodes, on a machine with a load of 80 to 120, showed no difference between fixed and aligned
  (288,000 and 286,000). An overloaded machine batches wake-ups by itself.
- Cells were not run with three gateways, or on separate machines. Alignment was not measured apart from the longer period.
- Grouped requests with `--partition-by site` and one gateway made 331,000 at 10 nodes and 406,000 at 40, on a busy machine.
  They were not run at 150.
