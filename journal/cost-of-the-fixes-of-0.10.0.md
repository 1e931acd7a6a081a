# What the fixes of 0.10.0 cost

On 12 storage nodes, the fixes from c91b2afe to a51bbec9 have no measurable cost in CPU or in the senders' waits. **The pause of a move was longer at p99**: 42 ms against 34 by the medians, and that difference is larger than c91b2afe's range of 6 ms.

## Method

The two commits took turns, c91b2afe first, three runs each, on an otherwise idle virtual machine of 32 cores (AMD EPYC). Each ran with its own generator, whose source is the same, and no run was discarded.

```sh
bin/skerry --version && bin/skerry train    # once for each commit
tools/bench/day bin/skerry twelve --warmup 60s --duration 30s --seed 1
```

## Results

Every run wrote 5.00M points/s and exited with 0. No request was refused or failed, and no move failed. **Every answer that was checked was right**: 0 of 22,755 were wrong in each run, and each run's check of 32.8M points read back passed.

| Runs in their order | Before: c91b2afe | After: a51bbec9 |
| --- | --- | --- |
| M points per CPU-second | 0.605, 0.630, 0.655 | 0.659, 0.663, 0.653 |
| The same without the last flush | 0.647, 0.668, 0.708 | 0.706, 0.717, 0.707 |
| The store's cores | 7.7, 7.5, 7.1 | 7.1, 7.0, 7.1 |
| GiB resident | 30.4, 30.5, 30.0 | 30.3, 30.0, 30.7 |
| Telegraf, p99 in ms | 61, 73, 66 | 62, 68, 62 |
| Influx client | 60, 72, 66 | 62, 68, 62 |
| Prometheus | 73, 86, 73 | 72, 75, 69 |
| vmagent | 74, 81, 75 | 75, 75, 68 |
| Head-end | 75, 81, 75 | 73, 75, 70 |
| Meter bridge | 61, 72, 66 | 61, 67, 62 |
| A site's rule | 25, 25, 23 | 24, 22, 23 |
| Another rule | 46, 36, 40 | 42, 37, 39 |
| A fleet's rule | 137, 112, 137 | 139, 105, 156 |
| A whole group | 199, 187, 176 | 195, 173, 185 |
| A panel | 93, 91, 81 | 77, 80, 72 |
| A whole board | 88, 84, 81 | 71, 75, 70 |
| A fleet's board | 230, 215, 217 | 197, 196, 189 |
| A move's pause, over the whole run | 30, 36, 34 | **52, 42, 37** |
| Moves for balance | 16, 127, 17 | 5, 3, 154 |

- The median of points per CPU-second went from 0.630M to 0.659M. The difference, 0.029M, is smaller than c91b2afe's range, 0.050M, so it does not count as a gain. The third turn was level. Both commits miss the aim of 0.8M.
- No sender's median p99 moved by more than its range before.
- Every run of a51bbec9 had a longer p99 pause than every run of c91b2afe. Each figure is the p99 of roughly 900 moves, so few moves decide it. The pause runs from the claim until the region is open: one commit in the log, and a manifest's load if the old leader has just flushed. The diff of that path adds no call, wait or walk to either, and the store's new window serves only S3. So reading found no cause, and the runs were not repeated.
- Panels, whole boards and a fleet's boards were faster at p99, by 14, 13 and 21 ms, which is more than their ranges before (12, 7 and 15 ms). A run has only about six boards of a fleet.

## What this does not measure

It does not measure 150 nodes, S3 (the files were in a directory), merges (none ran, nor any rollup) or faults. It has one seed, and 30 measured seconds a run.

## With a node killed

0a720d75 ran the day once on twelve nodes with `--fault kill-storage@15`, beside builds and other tests. No write was refused and no read failed. All 26,114 answers and 37.7M points that were read back were right. The kill held a write for 0.2 s. The senders' p99 of 191 to 346 ms is that of a busy machine, and no measure of the code.
