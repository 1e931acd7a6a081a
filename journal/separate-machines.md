# What separate machines showed

[The sizing guide](../docs/sizing.md) has the figures. This is the road to them.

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
longest pause was 19 s. The log nodes had one core each, and we did not look into where that time went.

## The full size

Nothing was lost, and no client saw an error. What did not go to plan:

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
