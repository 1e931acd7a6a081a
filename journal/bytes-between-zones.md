# Bytes between zones

## The problem

At list prices, recalled as $0.02 a GB and $0.04 a core-hour, a byte between zones costs as much as 1.8 µs of CPU. A point of grouped lines sent 17 to 20 of them, and is stored in half a byte.
So the traffic would cost Tidewire over ten times what its cores do. The aim was 10 bytes, for no more CPU.

A point crosses 3.33 times: two times in three to its storage node, as often to its topic's leader, and always to both followers. **The floor** for three copies in three zones is two crossings.
A gateway in the right zone cannot be arranged, since a request spans regions, so 2.67 is what is left. A site's ten readings differ from one another by about 12 bits each, which gives 4 bytes.

## Result

`tools/bench/zone-bytes` reads the kernel's counts for every connection. Each figure is one run of 30 s after 90, at a fifth of Tidewire's size, on a busy machine. A sample was read back in each, and was right.

| Bytes a point between zones | Gateway to storage | Storage to log | Log to log | All | With packets' headers |
| --- | --: | --: | --: | --: | --: |
| Grouped lines, 0.6.0 | 6.9 | 2.5 | 7.6 | 17.2 | 17.5 |
| 8d5ffb2b | 2.5 | 0.05 | 4.5 | **7.1** | 7.4 |
| Shuffled lines, 0.6.0 | 6.9 | 3.6 | 11.1 | 22.1 | 22.4 |
| 8d5ffb2b | 3.7 | 0.09 | 9.3 | **13.3** | 13.5 |
| Remote write, 0.6.0 | 13.3 | 10.6 | 31.9 | 56.8 | 57.2 |
| 8d5ffb2b | 10.5 | 0.24 | 30.7 | **42.6** | 43.0 |

0.6.0's remote write was short of CPU, which makes ticks longer and entries fuller, and so flatters it. A starved run of the new code showed 33.
By itself, for grouped lines, numbering their keys at the gateway saves 4.4 bytes, the coding about 4, and the zones 2.5.

## Coding the rows

| Option | Verdict |
| --- | --- |
| A value as its difference from its series' last | Not built. It needs a cache miss for each point, on every copy, and one lost entry would spoil all later ones |
| Columns of a part, packed in bits | Not built. By arithmetic 1.75 bytes a point for a site, and nothing for the parts of one to four rows that shuffled senders make |
| **A row as its difference from the part's row before** | Built (da212b31). No state outlives a part |
| The same in frames | Not built. It would save 1 byte of the 7, and gateways would need two packers while 0.6.0 must be served |

In a loop of its own, on the generator's values, with each entry's headers. The times are for the sender and for each receiver.

| Bytes a point, and ns | A site's 25 lines | One shuffled line | Four remote-write samples |
| --- | --- | --- | --- |
| Plain | 3.68 | 6.16 | 16.1 |
| **Differences** | 2.25; 6.5 + 5.3 | 5.91; 3.2 + 1.8 | 13.4; 23 + 11 |
| Plain, LZ4, 64 KiB at a time | 3.17; 8 + 1 | 4.96; 9 + 1 | 13.9; 29 + 5 |
| Plain, Zstandard 1, 2 KiB | 3.05; 33 + 24 | 4.80; 53 + 43 | 13.8; 140 + 112 |
| Plain, Zstandard 1, 64 KiB | 2.70; 10 + 4 | 4.31; 15 + 6 | 12.6; 53 + 19 |
| Differences, then Zstandard 1, 64 KiB | 1.99; 4 + 2 more | 4.20; 14 + 7 more | 10.7; 32 + 17 more |

**General compression is not used.** A storage node's messages at the full shape hold a few KiB, where it costs five times as much as differences and saves less. Between log nodes it would save
5 bytes of a remote-write sample's 43 for about 100 ns, if messages are large. In money that is a gain of a hundred times where zones are billed, and it is the next thing to try if CPU may rise.

**The first form cost 4 to 9% of a storage loop.** The leader translated a row, coded it, decoded it to the plain form and parsed that twice. Since 8d5ffb2b the translation writes the coded form and the buffer reads it,
and rows' heads come first so that their times can be read alone. That also removed the fall back to plain rows. Coding and reading now take 20 ns a point of grouped lines and 28 a sample, by a profile, and replace
a plain pass or two each.

Flat out on six cores, with the first form, a default cluster took 177 and 187 ns a point of grouped lines with the coding, and 186 and 181 without. That is within the noise.
A value that shares no tag with the one before it takes a byte more than it did.

**Remote write stays dear, since an entry holds three or four samples.** About 22 of its bytes are the region, epoch, sequence, sender, cut, numbering and first time. Sharing those over a batch would
have the log store entries that cannot be read alone. The numbering's four bytes are what makes an entry readable after a lost one. So longer ticks are the cheapest way to fewer bytes.

## Zones

Leaders used to be gathered in one zone, so two thirds of the entries crossed to them. Now each topic has a home zone, which follows from the list of storage nodes alone. Placements that happen anyway prefer it, and a leader
follows its regions. In the controller's model, with 15 nodes and uneven regions:

| After | Regions at home | Moves |
| --- | --: | --: |
| Half of all regions move where the controller chooses | 99.8% | None beyond those |
| A zone is lost and returns, with no preference in the balancer | 60% | 331 |
| With a region's home worth three times its weight (kept) | 94% | 348 |
| With home always first | 97% | 384 |

A failover ignores zones, since the rest of a dead node's zone may be dead too and not yet known for it. Moves to random nodes scatter the regions, by arithmetic to under 60% in 18 minutes at ten a second, and leaders then gather as before.
Past 16 MiB/s a log node, no node leads more than an even share, at home or not.

**We expected it to save CPU, and with few log nodes it costs some.** Three log nodes that all lead exchange three times the packets.

| ns a point, less the compilers | Log nodes | Storage loops | Packets to the log for 1,000 points | Bytes between zones |
| --- | --: | --: | --: | --: |
| 3 log nodes, 0.5M points/s by site: gathered | 532 | 338 | 1.45 | 9.2 |
| By zone, side by side with that | 808 | 322 | 1.83 | 7.9 |
| 9 log nodes, 0.35M shuffled: gathered | 1,224 | 623 | 1.45 | 17.5 |
| By zone, run next | 1,144 | 538 | 1.28 | 13.9 |

Each is one run. It is kept: in the first pair 0.14 cores buy traffic that is billed at eight times as much. A cluster that names no zones is not affected.

## Wrong guesses

- **That one switch would do for the whole cluster.** At first leaders went home once 75% of all regions were there. Nodes that joined one by one left each topic whole in a zone, but a third of them in the wrong one,
  and a real cluster stayed gathered. Since 64aa9e3c each topic is judged by where its own regions are.
- That the balancer for load refills a zone. The one for memory gets there first, so only 67% came home until it had the preference too.

## The rules in 0.9.0

These add to [the manual](../docs/sizing.md).

### A calculated example, with the figures of 0.7.0

Prometheus sends 800,000 points/s over 5M series, each with its own 15 labels, to be kept for a year. This cluster is calculated from [the rules of sizing](../docs/sizing.md), and has not been run.

| Part | Count | Each has |
| --- | --- | --- |
| Storage nodes | 3, with `--regions 240` | 4 GiB of memory, and `--write-buffer 768MiB` so that two can hold all the series. `--spill 6GiB` |
| Log nodes | 4, for 2 topics | 2 GiB of memory, and 30 GiB of disk |
| Gateways | 2 | 4 GiB of memory |
| Controllers | 2 | 1.5 GiB of memory |

That is 31 GiB and about 3 busy cores. Four machines of 4 cores and 16 GiB, in three zones, leave room for bursts and failovers.

### Its cloud bill

A month of 730 hours brings 2.1 trillion points. **The prices are assumptions,** so put in your own.

| Item | Quantity | Assumed price | $ a month |
| --- | --- | --- | --: |
| Machines | 16 cores | $0.04 a core-hour, with memory | 470 |
| Log and storage nodes' disks | 165 GB | $0.08 a GB-month | 13 |
| A year in the store | 18 TB, at 0.7 bytes a point | $0.023 a GB-month | 410 |
| Uploads and listings | 16M, at [three a flush](cost-of-flushes.md#the-calls-in-a-bill) | $5 a million | 80 |
| Traffic between zones | 90 TB, at 43 bytes a point | $0.02 a GB | 1,800 |
| In all | | | About 2,800 |

Traffic is the largest item. With lines grouped by site it would be $300. The bill leaves out backups, reads from the store, the load balancer and clients' own traffic.
