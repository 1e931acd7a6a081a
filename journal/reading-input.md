# Reading input as its senders mean it

## The problem

0.3.0 answered 200 or 204 to input that it misread. Two retention policies overwrote each other, a filter by
tenant was ignored, `\\nas\share` lost a backslash, and a CR in a tag made a false series. The rule since: what
would change the stored or returned data is honoured, or gets 400.

## Line protocol

The yardstick is the 240 decode cases of influxdata/line-protocol that are not from fuzzing. 0.3.0 agreed on 222,
and 237 agree now. In the other three a line has no timestamp, and the reference rounds the clock down to
`precision`. Skerry keeps the millisecond: rounding would let two acknowledged writes of one second replace each other.

The escapes had been taken from what seemed consistent, and the random round-trip test shared the mistake.

## Two spellings of one point

`grid_power max` and `grid power_max` are one series. Three ways to catch both in a request:

| Option | Cost |
| --- | --- |
| Hash every point | A look-up for each point. Not built |
| Compare the names of each request's schemas | For a small request of varied lines, again one for each point. Not built |
| Remember each name's spelling when its schema is made | A null check for each line. Chosen |

The catch is that the first spelling is already a row when the second shows up. The request is then parsed again,
which happens once for each parser that meets the pair. Across requests the later write wins, as ever.

## What the checks cost

Parse time beside the commit before them: 1,000 lines of three tags, with `db`, 12,000 regions, on a shared AMD
EPYC at a load of 70 to 80 on 32 cores. Runs in separate JVMs differed by 30% and showed nothing. So both versions
were loaded into one JVM and took turns; two copies of one version then gave 1.00 to 1.01. Ranges of five JVMs:

| Input | Clash looked for at each label (2dcecf9) | Found by the key's sort (kept) |
| --- | --- | --- |
| Lines, 1 field | 1.03 | 1.02 to 1.03 |
| Lines, 10 fields | 1.04 to 1.05 | 1.04 to 1.06 |
| Remote write, 1 metric a device | 1.06 to 1.08 | 1.00 to 1.06 |
| Remote write, 10 metrics a device | 1.11 to 1.12 | 1.03 to 1.05 |

The clash is a series' own label with the name of one that the request gives. The first guesses for the 11% were
wrong: without the exemplar check, or without the count of unpartitioned rows, it was still 1.10 to 1.12.

## Parameters

| API | Honoured | 400 | Accepted, as they change nothing |
| --- | --- | --- | --- |
| InfluxDB writes | `db`, `bucket`, `rp`, `precision`, `accept_partial`, `u`, `p` | | `org`, `orgID`, `consistency`, `no_sync` |
| InfluxQL | `CREATE DATABASE`, `SHOW DATABASES`, several in one request | Any clause or other statement | `epoch`, `pretty`, `chunked` |
| Prometheus | `limit`, `timeout`, `lookback_delta`, `stats` (times only) | A body that is not a plain form | `step` on an instant query, which vmalert always sends |
| VictoriaMetrics | `extra_label`, `extra_filters[]`, `max_lookback`, `format=csv` | `round_digits`, `latency_offset`, `trace`; on export `limit`, `max_rows_per_line`, other formats | `nocache`, `reduce_mem_usage`, `deny_partial_response` |

Refusing every unknown name would be simpler, but browsers, proxies and Grafana add their own.

Remote write in zstd gets 415. Releases of vmagent that try zstd first take that as their cue to use Snappy.

Several `extra_filters[]` are alternatives, and a query's selector can only be a conjunction. The gateway splits
them into disjoint conjunctions and runs the query's fragments once for each. Partial results unite as those of
different nodes do, so nodes needed no change.

## Locating a series

`/admin/locate` hashed whatever labels it was given. Without `--partition-by` nothing in the request shows that
one is missing, so it now reads the stored series that match. It cannot demand a match, because it is also asked
about series not yet written and while regions are down. Then it answers with a warning.
