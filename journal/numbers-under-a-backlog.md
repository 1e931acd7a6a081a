# Keys' numbers when a gateway is behind

## The problem

A row whose key has no [number](one-numbering.md) costs a gateway's loop about four times as much, and its parser twice. With room for a small part of the day's keys, `GatewayCost` gave the loops 1.49 cores for the shuffled senders, against about 0.4 in other runs.
So a gateway that starts, or has lost its numbers, is slow just when it must catch up. One that was restarted on the national day had its loop 70 to 79% busy for 25 s, against 28%.

**A backlog also took the numbers' memory.** They had what unanswered writes, queued bodies and queries left of 1 GiB, and at least 128 MiB. The day's take about 300. A full backlog so dropped over half of them, which made it grow.
Meters report every 20 s to one gateway of three, so learning them again takes minutes. On 150 nodes, a minute after a start that fell 10 s behind, the loops spent 0.13 cores on learning where another run had 0.03.
That cause was found by reading. The run's gauge of the numbers' memory was not kept.

## What was done

**Numbers borrow from every budget that the loop can read** (8e098046). The heap is [the sum of all budgets](bugs/gateway_budgets_exceed_heap.md), and those of writes, queues, queries, counts of series and the numbers themselves come to 1.5 GiB. A full backlog of writes and queries now leaves them 384 MiB.

**The loop no longer writes the cache** (68737aad). It checks an answer, gives its entries the region's stamp, and gathers them. One job at a time writes them, with 10 ms between jobs. A late entry is harmless, since its stamp has then ended.
A segment's growth, which moves 3 MB on the day and 20 MB on the national one, no longer holds up a tick.

| With most keys spelled, on 12 nodes. One run, in turns | The loops' cores |
| --- | --: |
| Before | 1.09 |
| After | 0.79, and the jobs 0.28 |

On the national day a restarted gateway's loop then ran for 0.66 of the time, and its jobs for 0.13. That was another run, on other machines.

| Not built | Why not |
| --- | --- |
| A budget of their own, with no borrowing | The default heap would grow by 384 MiB, past what a container of 4 GiB holds |
| Small batches on the loop, and large ones in jobs | Two paths, of which the simulator would run only the first |
| The packer spells keys out beside their rows | Fetching a loose row is a third of what the loop has left. This might halve that, but resends would still need the present way |
| A full cache asks for one number in eight | It would save answers that are now thrown away. But a region with a new table would learn eight times as slowly |
| Slots of 16 bytes | They leave about 72 bits of hash. Two of 40M keys would then meet in one start of five million, and a row would be filed under another series |

## Checks

`PackingTest` replaces tables at random while jobs are slow. The three planted bugs of a gateway's numbers were caught again, within the first 22 seeds that were run for each.

## A start with no numbers

The fifth national run refused 1,449 writes at its gateways' restarts, and 13,500 at its cold start. A later run, at 7cf5fdc7, profiled both.

**The restart refused nothing.** The gateway was ready after 8 s. Its loop was 52 to 76% busy for 10 s, and writes' p99 was 344 ms meanwhile. That is one restart, before the changes below.

**The cold start refused 24,000 writes, and gateways were not the limit.** They took 0.9 of their five cores.

| Seconds | M points a second | MB a second to storage nodes; into the log | What was full |
| --- | --: | --- | --- |
| 10 to 50 | 2 to 3 | 100 to 140; 160 to 210 | The log's machines, at 1.5 of 2 cores. Commits took 1 to 3 s, so gateways held regions to be stalled |
| 60 to 80 | 17 to 20 | 630; 165 | Storage loops, 90% busy with spelled keys while the backlog drained |

A new key is logged in full, and twice, so that a lost entry costs no later rows. The 40M keys came to about 7 GB, which is 40 s of that log. **So an empty cluster that meets the whole fleet at once still refuses writes.**
Compressing an entry's definitions might shorten that to a third. It needs a new form of entry, and new charges for the memory of replays, and was not built.

A key that has no number was made cheaper all the same (9a5a976c). `GatewayCost -Dcold=true` never finds a key, and `TakeTurns` ran three builds in one JVM. This is one run on busy cores, and each row adds to the one above.

| | A shuffled sample: parser; packer, ns | Whole scrapes | The loops' cores | In all, cores |
| --- | --- | --- | --: | --: |
| Before | 1,150; 255 | 985; 198 | 1.57 | 4.72 |
| A search ends at a free slot among its first three, and the packer does not repeat one that the parser has just lost | 1,103; 115 | 936; 36 | 1.59 | 4.34 |
| A loose run's first numbers are in its head, and the loop no longer fetches its schema | 1,130; 111 | 987; 41 | 1.50 | 4.32 |

| Not built | Why not |
| --- | --- |
| Numbers are saved at a stop, and checked by their prefixes as after a move | It helps neither after a crash nor in a pod, and the restart already refuses nothing |
| A starting gateway copies another's numbers | It needs their secret seed, and 1.6 GB over the network |
| A gateway fails `/ready` while it is starved | One whose host took half its cores stayed ready, and refused 200 to 370 writes a second for five minutes. But under a real overload all would leave the load balancer together |
