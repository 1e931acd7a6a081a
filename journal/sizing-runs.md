# Runs on 150 and 1,000 nodes, on the first write path

[What separate machines showed](separate-machines.md) tells how these runs came about.

These figures come from virtual machines joined by a tunnelled network with round trips of 2 ms or
more. Processors differ by up to a factor of two between machines, and each run was made once. Every
cluster used one MinIO server, three zones, a cluster secret and tokens, no TLS, and
`--partition-by site`. CPU is each process's user and system time, as the kernel counts it.

## A grid on 150 nodes

| | Processes | Machines | Cores used | Largest resident size |
| --- | --: | --- | --: | --: |
| Storage | 150 | 26 of 2 cores with one each, 31 of 4 cores with four | 8.8 | 3,304 MiB |
| Log | 14 | 14 of 4 cores | 3.2 | 1,249 MiB |
| Gateway | 4 | 4 of 8 cores | 1.2 | 1,763 MiB |
| Controller | 2 | 2 | 0.2 | 675 MiB |

That is 376,000 points per CPU-second, over the first three minutes. The machines were busy for 39 cores
in all, most of the rest going on the network's tunnels. There were 12,000 regions on 60 topics of
256 MiB. Storage nodes had `--write-buffer 2GiB --heap 3GiB`, and the commit was 4a6c48d.

`tools/bench/tidewire/start` starts each machine's nodes from one plan, and `tools/bench/tidewire/alert-rules 1000`
gives vmalert its rules. Five machines each ran one shard of the load, two of them with `--shuffled`:

```sh
skerry bench --url GATEWAYS --name grid --start NOW --shards 5 --shard N --series 30M --rate 5M \
  --moves-per-second 2.2 --queries-per-second 1 --warmup 2m --duration 15m --trace FILE
```

| Measure | Result |
| --- | --- |
| Writes | 450,000 requests, all answered 204. All 5.0G points, the warm-up's included, read back exactly once |
| Wait outside faults | p50 48 ms; p99 68 to 69 ms grouped and 75 to 76 ms shuffled; worst 220 ms |
| Wait, faults included | p99 77 ms, p99.9 793 ms |
| Moves asked for | 9,901, besides the balancer's own. Pause p50 10 ms, p90 13 ms, p99 17 to 19 ms, worst 70 ms |
| vmalert, 2,000 rules every 30 s | 61,453 evaluations, none failed or missed. No alert fired, though half would for a site with no fresh points |
| Site queries | 4,505, none failed or empty, p99 28 to 32 ms |

`tools/bench/tidewire/waits` splits the traces by fault. A fault counts from its start until 20 s after it was
undone. Recovery runs to the end of the last write that waited over half a second.

| Fault | Longest wait | Recovery |
| --- | --: | --: |
| Ten nodes drained at once, which took 1.3 s | 0.13 s | None needed |
| Power cut to two machines with five storage nodes | 1.30 s | 1.3 s |
| Power cut to a log machine | 0.89 s | 0.9 s |
| A leader frozen for 15 s while eight of its regions were moving | 1.04 s | 1.1 s |
| The active controller killed | 0.23 s | None needed |
| 9 of the 83 machines, with 19 storage and 2 log nodes, cut off for 25 s | 1.41 s | 1.7 s |

## Scaling

Each storage node had 80 regions, 200,000 series and 33,333 points/s. Each cluster started afresh on the
machines above, at commit e9da0c2, and warmed up for 90 s. It then took 40 s of grouped and 40 s of shuffled
requests, with a move a second. Every point of those was checked.

| Storage, log and gateway nodes | Points per CPU-second, grouped | Shuffled | p99 wait, grouped | Shuffled |
| --- | --: | --: | --: | --: |
| 10, 3, 1 | 451,000 | 213,000 | 38 ms | 40 ms |
| 40, 4, 1 | 483,000 | 329,000 | 43 ms | 52 ms |
| 150, 14, 4 | 542,000 | 313,000 | 57 to 62 ms | 79 to 83 ms |

The cost does not rise with size, because gateways are few and
[gather for longer](../docs/writing.md#ticks) as nodes are added, which is paid for in waiting. The
JVMs were still compiling, which weighs most on the shuffled column.

## 1,000 nodes

1,000 `--small` storage processes on the 57 storage machines, with 80,000 regions on 400 topics, took 1M
shuffled points/s and ten moves a second for 100 s, at commit e9da0c2. No write failed, and every point
was checked.

| Event | Result |
| --- | --- |
| Cold start | Every region active after 48 s |
| The active controller, through the loss below | 0.3 cores |
| 58 nodes cut off at once | The longest wait was 1.9 s, and recovery took 2.9 s |
| The active controller killed | The longest wait was 143 ms, against 164 ms when calm |

## Beyond these runs

**An estimate for ten times the points**, not run: 50M points/s on the same 150 nodes would need about
12 gateways, 50 to 80 cores in all, and about 70 MB/s of synced writes on each of 18 log nodes. Flushes
would come ten times as often, so the object store and topic budgets need testing first.

Not run: a machine for each of the 150 nodes, TLS or followers at this size, Amazon's S3, full 2 GiB
buffers on every node, and more than 17 minutes.
