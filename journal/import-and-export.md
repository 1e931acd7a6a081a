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

## The rules in 0.9.0

These add to [the manual](../docs/writing.md).

| A value | Is stored as |
| --- | --- |
| A whole number | A float, unless it is 2<sup>53</sup> or more, or the line has `"integers":true` |
| `null` | A stale marker |
| `NaN` without quotes, and with no such neighbour | A stale marker, since vmctl writes one so |
| Any other `NaN`, and `+Inf`, `-Inf`, `Infinity`, `-Infinity`, quoted or not | That float |
| Any other string | Text. A number in quotes gets 400, since either could be meant |
| `{"text":"1.5"}`, `{"integer":2}` | That type |
| `{"overwritten":true}` | No point. It keeps the time of a point that another of a pair's copies had replaced |

A line of an exact export, of [`skerry unflushed --export`](../docs/runbook.md) or of `restore --match` may state its [spelling](../docs/writing.md#two-spellings-of-one-name), as in `"spelling":"grid"`, or `"spelling":"::grid"` if its name ends so. Its points then go to the series of that spelling, whether or not that is renamed. A spelling that does not fit the name is ignored.

A timestamp may have decimals, down to a nanosecond. One that looks like seconds gets 400, unless `precision` is given or the line has `"milliseconds":true`.
So does a line with two values for one timestamp, which a plain export gives for points within a millisecond. Export with `exact=true`. In a line that `skerry import` cuts into several requests, only neighbours are sure to be compared.

With `"revision":N` a line names its [revision](../docs/writing.md#revisions). It gets 400 if the request names another.

With `"replica_label":"NAME"` a line says which of its labels names the replica of an [HA pair](../docs/ha-pairs.md), and with `""` that none does. Otherwise the cluster's setting decides, as it does if `extra_label` adds that label.

### Export

| Parameter | Effect |
| --- | --- |
| `start`, `end` | Inclusive bounds. Numbers from 10<sup>11</sup> are read as milliseconds, microseconds or nanoseconds, by their size |
| `precision=ns` | Gives nanoseconds. Without it, an `end` with up to three decimals covers its whole millisecond |
| `exact=true` | Adds what an [import](../docs/writing.md#json-lines) needs to copy every type, timestamp and spelling, a line for each [revision](../docs/writing.md#revisions), [a pair's copies](../docs/ha-pairs.md#reading-or-deleting-one-replica) and [rollups](../docs/rollups.md#exports). Only the bits of a NaN are lost |
| `rollups=last` | Gives each [rollup](../docs/rollups.md#exports) as its last point. Without it or `exact`, an export of rolled-up points gets 422 |
| `format=csv` | The columns `metric`, `labels` (as JSON), `timestamp`, `value` and `text`. Text that a spreadsheet would run gets a `'` in front |
| `format=parquet` | The same, with `labels` as a map, and exact `integer` and `unsigned` columns |
| `label_columns=true` | Gives each label a column in place of `labels`, up to 256. One whose name is taken, such as `value`, gets `label_` in front |
| `time_format=rfc3339` | Writes CSV's times as `2026-07-01T00:00:00+02:00` |
| `timezone` | The zone of those times and of [calendar steps](../docs/querying.md#local-days-and-months). With it, `start` and `end` may be plain dates, each meaning that day's first moment |
| `query`, `step` | Export a range query's result in place of `match[]`. Its warnings come in the header `skerry-warnings`. To import it, give it a name with `label_replace` |
