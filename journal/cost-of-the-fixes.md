# What the fixes cost

Since 0.8.0, the paths of writes and reads have gained local spills, new refusals, a rank for pairs and new rules for overload. Does the calm day cost more? Is it still right when a storage node dies?

**It costs no more, and every checked point and answer was right.** 46828612 did 0.387 to 0.405M points per CPU-second, and 0.8.0 did 0.356 to 0.398M.

## The method

0.8.0 (0cf33f38) and 46828612 took turns, 0.8.0 first, on a virtual machine with 32 AMD EPYC cores that ran nothing else. The generator of 46828612 drove both, and the files lay in a directory.

```sh
bin/skerry train    # in each checkout
tools/bench/day LAUNCHER twelve --seed N --warmup 30s --duration 60s --fault kill-storage@92
```

Costs and waits are of seconds 30 to 90. The fault's span is seconds 90 to 122, and the node stays dead. No run was left out.
The [benchmarks](../docs/benchmarks.md) measure seconds 60 to 120, so their figures do not compare exactly.

## Every run

Figures are for seeds 1, 2 and 3. Those in bold miss an aim for waits.

| | 0.8.0 | 46828612 |
| --- | --- | --- |
| M points per CPU-second | 0.356, 0.398, 0.374 | 0.405, 0.400, 0.387 |
| Cores in all | 13.5, 12.0, 12.8 | 11.9, 12.0, 12.5 |
| Gateways | 5.3, 4.9, 5.2 | 4.8, 4.9, 5.1 |
| Log | 1.4, 1.0, 1.1 | 0.9, 1.0, 1.0 |
| Storage | 6.6, 5.9, 6.4 | 6.1, 6.1, 6.4 |
| Controllers | 0.1 in each | 0.1 in each |
| Log nodes that lead, at the end | 3 in each | 1 in each |
| GiB resident | 28.5, 27.0, 27.5 | 27.1, 27.5, 27.9 |
| Telegraf, p99 wait in ms | 85, **101**, 63 | 81, **135**, 55 |
| InfluxDB clients | 84, **101**, 63 | 80, **135**, 55 |
| Prometheus | **215**, **118**, 77 | 89, **142**, 67 |
| vmagent | **217**, **118**, 83 | 91, **148**, 75 |
| Head-end systems | **235**, **110**, 84 | 85, **143**, 73 |
| Meter bridges | 85, **100**, 63 | 81, **135**, 54 |
| A site's rule | 62, 26, 32 | 27, 29, 31 |
| A rule of the fleet | 650, 775, 916 | 444, 833, 542 |
| A board of the fleet | **2,177**, **2,247**, 1,821 | 845, 1,871, 1,451 |
| Writes and reads refused or failed, the kill included | None | None |
| The kill: longest write, s | 0.3, 0.3, 0.3 | 0.3, 0.3, 0.4 |
| Longest rule | 1.0, 0.9, 0.9 | 1.1, 0.9, 0.9 |
| Longest board | 1.9, 2.5, 1.5 | 1.7, 2.3, 1.7 |
| Seconds until writes were normal | 0, 1, 1 | 1, 1, 1 |
| Wrong answers, of 30,075, 29,934 and 29,869 | None | None |
| Wrong points, of 43.4M read back in each | None | None |
| Moves that failed, of about 1,220 | 1, 1, 1 | 1, 2, 1 |
| The balancer's own moves | 63, 40, 109 | 326, 27, 111 |
| Seconds to load the earlier hour and open the boards | 54, 30, 35 | 36, 38, 41 |
| Cores that the host took | 0.3, 0.0, 0.0 | 0.0 in each |

In five runs the first move to fail involved the dead node. In the second run of 46828612 its region was already moving, and the other failure's text was not printed.

`bin/skerry demo` passed on 46828612: all 2,000,000 points read back right after 40 moves and a kill.

## What it shows, and what it does not

- **No gain is claimed.** The medians differ by 7%, but the ranges overlap, and the host disturbed the first run of 0.8.0. The other two pairs differ by 0.5% and 3.5%.
- **The aims are still missed:** 0.8M points per CPU-second and 20 GiB in every run, and writes' p99 of 100 ms in one run of three. In that pair 46828612 was the slower, with 135 to 148 ms against 100 to 118.
- **One log node now leads every topic,** since [leaders spread only when they are short](collapse.md#the-causes). That saving may hide a small cost elsewhere. The changes were not measured one by one.
- **The top rate was not measured, and may have fallen.** In the two quiet pairs, loading the earlier hour took 27% and 17% longer. That time includes a flush and the boards' first reads, so it does not name a cause.
- Two minutes have no merges, and a directory is a fast store. The runs say nothing of spills in an outage, or of 150 nodes.
- Later commits were not measured. Among them, c378b7d7 changes the rules for overload again.
