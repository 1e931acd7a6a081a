# A cluster for 2M meters

## The problem

The manual's one sizing example was calculated and never run, and was of Prometheus' data. Its figures for the store and for traffic between zones were of earlier releases.
[The page](../docs/sizing.md) now has an example for meters, with its commands.

## Every run

The build was 7cf5fdc73. The cluster and the generator had three cores, which other work shared, on a machine with a load of 70 to 120. Each run wrote 63M points, and 619,600 of them were read back and were right.

| | Timestamps of the day before, 15 minutes apart | Live timestamps, a minute apart |
| --- | --: | --: |
| Points per CPU-second | 573,000 | 496,000 |
| CPU-seconds in 120 s and the last flush: storage; log; gateway; controllers | 34; 21; 15; 3 | 36; 27; 17; 4 |
| Writes' p50; p99; longest, in ms | 10; 48; 89 | 15; 98; 208 |
| Of 600 queries of a site's last minute, those that were empty | 600 | 171 |
| Bytes a point in a log node's journal | 6.9 | 7.2 |
| MB of data files; of tables, with both copies | 320, with merges under way; 111 | 224; 111 |

The manual has the second run, which is the worse, since the first one's queries found nothing. Neither ran long enough for buffers and caches to fill, and neither had rules or boards of the whole fleet.

A table took 68 bytes for each meter. A file with three readings of each series took 3.6 bytes a point, since labels weigh on so few. With 100 points a series the store took 0.746, and VictoriaMetrics 1.79.5 took 5.69 before any forced merge.

## An hour without the store

These are GB for each hour and 100,000 points/s. The last column is calculated from the second run's files and journal, with the store up. The manual's rule is the largest of each row, rounded up.

| Disk | Lines of ten fields, by site | Remote write | Shuffled meters |
| --- | --: | --: | --: |
| A storage node's `--spill` | 0.4 | 1.4 | 1.3 |
| A log node's | 1.8 | 2.9 | 2.6 |

We had taken meters for lines, which would have given them a third of the `--spill` that they need. The chart's log disks of 20 GiB last an hour at 600,000 points/s in all.

## Traffic between zones

One run each of `tools/bench/zone-bytes` gave 7.4, 14.0 and 35.0 bytes a point, against [7.1, 13.3 and 42.6](bytes-between-zones.md#result) in 0.7.0. The machine was busy, which flatters remote write, so that fall may be no gain.

## The national grid, at 0d135e12

[Twelve storage nodes](../docs/benchmarks.md#on-separate-machines) took 160M series and 10M points/s, and eight did while a zone was away. Fewer have not been tried.

| Part | Machines | Cores in use | Resident |
| --- | --- | --: | --: |
| Storage nodes | 12 of 5 cores, with `--write-buffer 3GiB` | 34 | 116 GiB |
| Gateways | 6 of 5 cores, with `--gateway-buffer 2GiB` | 7 | 52 GiB |
| Log nodes | 9 of 2 cores | 2 | 11 GiB |

Scans, mostly of the whole fleet, took 27 of the storage nodes' cores, and did not keep up. Recording such sums with a rule saves most of that, but [misses late readings](../docs/billing.md#recording-rules-miss-late-readings).

A region that moves reads its recent files from the object store again. After a quarter of an hour, ten moves a second made 400 reads and 400 MB a second.
