# What an heir waits for

## The problem

On [the national day](national-day.md), one storage machine's loss kept its regions unreadable for 6 to 9 s, and a zone's for 10 to 45. The aim is 5.
With 6,000 regions on three nodes, a death failed rules for over half a minute.

`tools/bench/heir` kills one of two storage nodes in a slice of that day, on a store that takes 25 ms a call, and prints what the other does. `tools/bench/store-trouble LAUNCHER many` has the 6,000 regions.
**All local figures here are single runs on five cores of a busy machine,** shared by the whole cluster, MinIO and the generator. At times other work took one or two of those cores.

## One heir, before

It had 28 regions, and replayed 155 MB in 7.1 s. The limit is the CPU time that it took, on four idle cores, or on one for the loop.

| Phase | Seconds | CPU seconds | Limit, s | Why it took longer |
| --- | --- | --: | --: | --- |
| Claims and manifests | 0 to 0.7 | Little | 0.1 | It waited 0.5 s for other nodes' claims |
| Tables | 0.7 to about 2 | 1.7 | 0.4 | Up to sixteen were built at once, beside the files' fetches. All ended late, and the loop waited for a core 75% of the time |
| Pages | 2 to 7.1. Half of the regions were level at 5.9, and 90% at about 7 | 1.3 on the loop, 1.2 beside it | 1.3 | One page of 256 KiB for each log node and round trip |
| Flushes | Throughout | 3.2 | 0 | See below |

**The wait feeds itself.** Until a leader has its table and the earlier entries, it logs each key in full, at 20 to 57 MB/s here. It must then replay those entries too.
They also use up the topic's budget, so the log asks every region to flush. In a run that was short of cores, flushes took 7.3 CPU seconds and the loop 6.9, and the replay grew to 291 MB and 18 s.

## What changed

| Change | Why | Its own gain |
| --- | --- | --- |
| Tables load a few at a time, before files, with their segments side by side | The first regions replay while the rest load | The first pages come at 0.8 s and not 2 |
| Manifests and tables have a pool of 32 threads | They had 8 to 16, and held up the store's probes | 1,000 regions opened in 1.3 to 2.3 s with 64 threads, against 3.0. With 32, one slow run took about 4 |
| A leader's page is 1 MiB. It waits for a thread, and is not loaded on the loop | A round trip under load took 20 to 200 ms | None seen by itself |
| A log node is asked for up to 16 small pages at once | With 1,000 small regions an heir replayed 1 to 3 MB/s | **From over 33 s to 12** |
| The log's requests for flushes wait for a replay, for 10 s at most, and not if its disks are short | They took more CPU than the replay | Flushes took 1.3 CPU seconds, against 3.2 and 7.3 |
| The wait after the last claim is 4 ms for each region, up to 0.5 s | Forty regions need less than a thousand | Not measured |
| A table's first segment is taken as it is packed | Packing it again was a third of the build | Not measured |
| Small files are fetched 32 at a time | Eight at 50 ms each take 5 s for 800 files | Not measured |

A node of 0.8.0 refuses all but one page of a round that it must read from its disk. Those are asked for again, so rounds need no format level.

| Runs, in order | Regions | Replayed in, s | Longest rule, s | Longest write, s |
| --- | --: | --: | --: | --: |
| Before | 28 | 7.1 | 6.3 | 0.9 |
| Tables and pages, without the wait for flushes | 35; 22 | 17.8; 9.5 | 16.2; 8.8 | 4.4; 2.2 |
| Before | 21 | 9.2 | 9.2 | 0.8 |
| With that wait (fb48deec) | 19; 32 | 3.9; 5.7 | 3.6; 7.8 | 0.6; 0.8 |
| All changes | 21 | 3.0 | 2.4 | 0.4 |
| Before, beside a build | 19 | 7.3 | 6.4 | 0.9 |

The second and third rows had other work on their cores, so they compare only with each other, and show no gain. Every answer was right.
On separate machines, with fb48deec, healthy heirs [replayed a killed node in 3 to 4 s, and a zone in about 5](national-day.md#what-the-faults-showed).

| 6,000 regions | Replayed in, s | A site's rule, s | The fleet's rule, s | Longest write, s |
| --- | --: | --- | --- | --: |
| Before | 43 | 20, and 10 failed | 22, and 7 failed | 2.0 |
| With rounds | 10 | 9.1 | 21 | 4.1 |
| fb48deec | 10 | 5.0 | 16.2 | 3.0 |
| All changes, while MinIO took 1.5 of the cores | 13 | 10.4 | 30, and 2 failed | 4.8 |

**That still misses 15 s, and writes wait longer than before,** though none was refused. The cores were saturated, so a quicker replay takes them from writes.
A log node spent only 0.1 CPU seconds on reading pages, yet a round took 100 to 400 ms. We guess that its readers wait for a core, since they have a low priority. The fleet's rules then queue for the one long scan that such a node runs.

## Who inherits

Heirs were chosen by load alone, with a whole mean added for a node that had just failed a move, or had been uploading for 2 s.
Both are common, and a zone's loss adds only half a mean, so such a node got nothing. That would explain the nodes that got no region, though no log confirms it. The handicap in a failover is now 0.15.

The next national run showed the opposite: an empty node got all 76 regions of one failover, and 116 of a zone's 350.
Now an heir has at most 1.25 times an even share of the replays under way, or eight. Followers are exempt, and the balancer fills an empty node afterwards.
[Weighing a replay as two regions](national-day.md#a-node-that-owes-many-replays) had kept a returning zone from its regions, and the cap does not.

In that run a slow node was also failed over while the store was away, which made its regions unreadable. It now keeps those that have no follower, and writes wait for it instead. The controller's tests cover these three rules, and none was measured here.

## Not done

- **Writing with the table's numbers before the replay.** It would end the spelled keys, but needs entries that mix two numberings, and a proof that the table has not started again in the unread entries.
- **One look-up for each provisional key.** The leader and the applier each find it in the table. Either is a tenth of the loop's time in a failover.
- **A change of numbering loads the rows before it on the loop,** which is 7% of that time.
- A region that fails over just before an outage of the store lacks its files until that ends.
- `second_death_holds_regions` stays. A trial on the last node could stop all writes.

**Wrong guesses.** That larger pages alone would help: they did not while flushes took the cores. That the log's reads were dear with 6,000 regions: they were only late.
