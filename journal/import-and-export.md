# Import, OTLP, CSV and Parquet

## Rows need a value beside its time

The export stream sends all of a series' values and then all its timestamps, as a JSON line has them. For rows the
gateway could hold the values, at 8 bytes a point, which would bring back a limit on a series' length. Instead nodes
send each part's timestamps before its values when asked, and read the series only once.

`skerry import` has the same problem in reverse and cannot change the format, so it spills a long series to a
temporary file. One series of 8M points (191 MB) went in within 11 s in a 512 MiB heap, and came out byte for byte.

## Columns

A column for each label would be handiest, but the header would need a read of all label names first, and a label
that appeared meanwhile would have no place. So labels are one map, or in CSV one JSON object. Numbers and text have
separate columns, so that readers infer a numeric type.

Parquet is written by parquet-java through parquet-floor, which stands in for Hadoop. Its three compression
libraries (9 MB) are left out in favour of the one that Skerry already has.

## What a JSON line does not say

| Doubt | Choice | Why |
| --- | --- | --- |
| `2`: float or integer | Float under 2^53 | Both read back the same, and most sources are floats |
| `null`: NaN or stale marker | Stale marker | As NaN it would spoil every `sum` for a lookback after a series ends |
| `1700000000`: ms or seconds | 400 unless `precision` is given | It first went silently into January 1970 |

A body of 16M lines that were not JSON took 41 s, at an exception for each. Now 10,000 such lines refuse the body.

## OTLP

The generated classes decode it, since it is not the main path. An empty data point is 2 bytes on the wire and an
object in memory, hence a body limit of 8 MiB. Bodies of that size with nothing but empty points took 1.7 s as
protobuf and 4.6 s as JSON, and a default gateway survived both. Deltas are refused, as Prometheus does by default:
stored as they are, `rate` would misread them.

## Times

Single runs at b6af272, on a local cluster of three storage nodes. The machine, a 32-core AMD EPYC, was shared and at
a load of 70 to 90, so these are upper bounds. Commands include the start of their JVM.

| | 100 series × 100 points | 10,000 × 2,000 |
| --- | --- | --- |
| VictoriaMetrics 1.79's export piped into `skerry import`; every point then compared | 2.4 s | 15.5 s |
| `skerry export`, JSON lines | 1.7 s | 2.4 s, 411 MB |
| `skerry export`, CSV | 1.5 s | 3.9 s, 1,827 MB |
| `skerry export`, Parquet | 2.3 s | 25.4 s, 45 MB |
| DuckDB 2.0, count and sum of the Parquet | 40 ms | 190 ms |
| The same of the CSV | 39 ms | 3.7 s |
| `curl` of the JSON lines, plain | 50 ms | 0.9 s |
| The same with gzip | 42 ms | 5.9 s, 133 MB |

OpenTelemetry's Java SDK 1.68 collected and sent 100 counters in 27 to 77 ms and 50,000 in 0.59 to 0.70 s, after a first
flush of 0.37 and 1.2 s.

Parquet is the slow one, and was not profiled; its writer takes each label of each row singly. Gzip, even at its
fastest level, pays for a large export only on a link slower than about 70 MB/s.
