# Gateways that relay for each other

## The problem

At 1,000 storage nodes, with Tidewire's load on each (33M points/s, shuffled), points per CPU-second were to fall by at most a
third from 150 nodes. Each gateway sends each node a frame a tick. [Few, large gateways](fan-out.md) kept that product small at 150
nodes, but this load needs six or more, and a gateway takes most of a tick to reach 1,000 nodes. So a node's frames no longer come
together: it woke 260 times a second, against 130 at 150 nodes.

## Options

| Option | Messages to storage nodes a tick | Outcome |
| --- | --- | --- |
| Direct | gateways × nodes | Measured below |
| Cells, as tried before: a storage node relays for 32 | gateways × cells, and one a node | Not built again. It puts one storage node's pauses in the path of 31 others |
| Gateways share out the nodes and relay | gateways², and one a node | Built in 533412f6. Off unless `--relay-past` is given |
| Keep a region's moves among nodes that share its log leaders | As direct | Not built. The log's loops were under 40% busy |

The relay wraps the gateway's channel, so the write protocol is unchanged. It may lose or reorder frames, as the network may,
and resends go direct. Gateways meet at the leader of the first region, and from then on each tick's handover shows who is alive.

## Figures

1,000 storage nodes with 80,000 regions ran twenty to a machine of 4 cores, with `--write-buffer 200MiB --heap 440MiB`, beside 27 to 30 log
nodes. The 150 nodes ran as densely, with 6 log nodes and 3 gateways. Traffic was shuffled gzip line protocol, with ten moves a second.
Each row is one sample of about 20 s, two to six minutes into the load, on [noisy machines](ten-times.md). The JVMs were still compiling,
so the figure is also given without that. All builds are within a few commits of 533412f6.

| Nodes | Gateways | Design | Points/s | Cores | Points per CPU-second | Less the JIT | p50 wait |
| --: | --: | --- | --: | --: | --: | --: | --: |
| 150 | 3 | Direct | 5.0M | 12.1 | 414,000 | 609,000 | 72 ms |
| 150 | 3 | The same, 90 s later | 5.0M | 9.2 | 540,000 | 641,000 | 72 ms |
| 1,000 | 6 | Relay, with BBR¹ | 33.1M | 77 | 430,000 | 630,000 | 275 ms |
| 1,000 | 6 | Direct | 34.4M | 82.5 | 417,000 | 555,000 | 1,010 ms |
| 1,000 | 6 | Relay, with a third of the frames relayed | 33.8M | 80.9 | 418,000 | 523,000 | 490 ms |
| 1,000 | 10 | Relay as of 8ccd5a25, log leaders spread | 30.5M | 98.5 | 309,000 | 396,000 | 2,000 ms |

¹ Three of the 50 storage machines sent no sample, and are counted at the others' mean.

**Direct fan-out met the aim**, with 77% of the better 150-node figure, or 87% without the JIT. **The relay has not shown that it is
better.** In its first run it halved the storage nodes' wake-ups and matched the 150 nodes. In the last it fell to 57%, and short of
the rate. There one gateway's machine lost 2.9 cores to its host, gateways resent 276,000 times a second, and storage nodes dropped
over 80,000 parts a second. We think that a slow relay delays every gateway's frames, and that direct resends then overtake relayed
frames, but did not confirm it. Direct was not run with ten gateways, nor on those machines at that time.

Only the last run was checked: 192 sites and 74M points, all right. No 1,000-node run had good waits. Each began at the full rate on cold
JVMs, and the first minute's waits reached 20 to 45 s. Seen from outside, the last run's median machine was 74% busy and four gateways
96%; their kernels counted 188 cores in all, tunnels included. Not run: faults at this size, a machine for each node, and over six minutes of load.

## Wrong guesses

- **An old resend does not mean that the relay lost something.** At first a gateway went direct to a node for 10 s after resending a
  part of eight ticks ago. A slow storage machine causes such resends too, and going direct made it slower, while direct frames
  overtook relayed ones and were dropped. In one run only a third of the frames still went by relay, and the gain was gone. Since
  8ccd5a25 a gateway goes round a relay only if that says it cannot hear the gateway, or cannot reach the node.
- **The gateway's sends were not its limit.** With the relay its loop was as busy as without, at about 70% for 550,000 rows a second.
  Of that, cutting and packing rows took 32%, coding and decoding relayed messages 19%, receipts 10%, and the kernel's sends 14%.
- **We feared storage nodes × log leaders.** With ten moves a second over 80,000 regions, a node writes few topics for the first
  hours. No run was long enough to scatter them.

## Removed

It never won a measured run against direct sending, and it wrapped every send, so bb8326f removed it. [Waves](flat-ticks.md) bring a node's frames closer together without the hop.
