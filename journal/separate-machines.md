# What separate machines showed

[Benchmarks](../docs/benchmarks.md#on-separate-machines) has the current figures, and [the write path](write-path.md#the-final-runs) their method. These are the runs of 0.3.0 and before.

## One machine first

150 `--small` storage processes on one busy machine were ready in 23 s and passed their check, but did
42,000 points per CPU-second with shuffled batches: a tenth of what six nodes did at the same rate. Each
request woke every node, and each node then wrote to several topics. That led to keeping regions with
[their topic's neighbours](region-placement.md) and to [gathering for longer](fan-out.md) as nodes are
added. On real machines the same shape then did 340,000 (commit `da7bcf0`), though with full JVMs and ten
times the load, so the two figures do not isolate those changes.

## Power loss

Only power loss tests `fsync`. On ten machines (commit `64f9463`; 3 log and 6 storage nodes, 600 regions,
MinIO, 200,000 points/s, three moves a second) we cut the power to one log node, then to all three at
once, twice, and to a storage machine, with a two-way and a one-way partition between. The recorder of the
fault suite (`promise-check --url`) found no broken promise, and 22.1M points read back exactly. The
longest pause was 19 s. The log nodes had one core each, and we did not look into where that time went. At
9bd38e2, cutting the power to two of four log machines with four cores each and restarting them
at once paused writes for 3.9 s.

## The full size, first run

At `da7bcf0`, with storage nodes on 124 machines, 4.56G points read back exactly, the worst wait was 2.1 s,
and the cluster used 14.7 cores. No client saw an error. What did not go to plan:

- **The p99 outside faults was 139 ms, against a target of 100.** The median is already 59 ms: at 150
  nodes a gateway gathers for 40 ms, and a shuffled request then waits for the slowest of all nodes. The
  same setting is what keeps the CPU per point level from 10 to 150 nodes. The two targets pull against
  each other, and we did not try a shorter `--coalesce`, for which there was CPU to spare.
- **The alert queries matched nothing.** To make five generators agree we gave them a start time in the
  past, and the queries ask about the last minute. We saw it only in the report.
- **The generator's progress lines give a cumulative p99**, which is useless for timing a fault. Hence the
  separate probe.
- 35 of the machines that we asked for never started, so 26 ran two storage nodes.

With four gateways, neither the controller nor fan-out was a limit at 1,000 nodes, at a fifth of the
full load.

## The full size, second run

We had blamed the 139 ms on the 40 ms tick. Halving it gained only about 16 ms at the p99, for 17% more CPU. The
cause was [bursts of flushes and of moves](tail-latency.md#on-150-nodes). With those spread out, and
the same tick, the p99 outside faults was 72 ms. It now comes from the generators' own traces, so it covers
every request, where the 139 ms was a probe's.

- **The alert load is a real vmalert.** Half of its rules fire when a site has no point in the last minute,
  so silence shows that the queries found data. In the rehearsal they did fire, since vmalert rounds its
  query time down to its interval and had been started too soon after the load.
- **Fewer machines could be had**, so most storage nodes shared one with three others. Each fault of such a
  machine was four times the size.
- **The balancer moved about as many regions as the generators did**, 9,000 against 7,600 in one controller's
  log. Random moves scatter topics and land busy sites together, and it then undoes both. Each round evens
  out to 3%, which may be more than is useful. We only paced it.
- A script raced with `skerry init`, and seven minutes of the whole cluster measured nothing.

Scaling was measured again with each size on fresh JVMs. The first table had 320,000, 343,000 and 378,000 for
grouped requests and 405,000, 443,000 and 382,000 for shuffled, in runs of 25 s. Neither table falls with size, but
single runs this short disagree by up to a factor of two, and in the second the shuffled code was colder.

Reading back 128M points from 1,000 nodes took 146 s, against 75 s for 5G from 150. The checker exports by zone, which is not
the partition label, so each of its 1,500 exports asks all 80,000 regions.
