# Which series an OTLP point is in, and an export that copies exactly

## OTLP resources and scopes

0.4.0 followed Prometheus' default: only `job` and `instance` told resources apart, and scopes not at all. Two meters
that differed in `meter.id` wrote one series and got 200. Prometheus at least answers such a clash with "duplicate
sample"; here the last write wins, so nothing showed.

| Option | Against it |
| --- | --- |
| Refuse a clash within a request | Two senders clash across requests, and no gateway sees both |
| Promote attributes only where `service.instance.id` is missing | Hosts cloned from one image share that id |
| Add one label with a hash of resource and scope | Short keys, and strictly one to one. But `{meter_id="m7"}` would need a join, a resource's `site` could not choose the region, and a delete by customer would miss the points |
| **Every attribute is a label** (VictoriaMetrics' default, and an option in Prometheus) | Long keys, and an attribute such as `process.pid` begins new series |

These were argued, not built. What stays alike after naming still shares a series: the integer 1 and the text "1", or
`meter.id` in one resource and `meter_id` in another. The point's own attribute keeps its name when the resource has
another value for it, as in Prometheus, so queries written against 0.4.0 find the same points.

Prometheus writes `target_info` at every half lookback between a resource's first and last point. One point with a wrong
clock would make that 12M samples from 100 bytes, so steps that are over a lookback past any point are skipped.

## An exact copy

The JSON line could not tell a NaN from a stale marker, an integer from a whole float, or the text "Infinity" from the
number, and its milliseconds merged points that were closer.

| Option | Against it |
| --- | --- |
| Nanoseconds by default | `skerry export` piped into VictoriaMetrics, or any script, would silently get times a million times too large. The import would have to guess the unit, which fails near 1970 |
| A trailing list of types for each line | Old readers ignore it, but the gateway must hold it until the line ends, which brings back a limit on a series' length |
| A format of our own | Two dialects to import, and common data would look different for no reason |
| **Differ only where a point would change** | A line of integers has one more member |

So floats at whole milliseconds give the same bytes as before. The endpoint keeps its old dialect unless asked, since
programs read it; the command always asks.

`"1.5"` gets 400. Read as a number, it would silently change the text fields of 0.4.0's exports; read as text, PromQL
would not see what most people meant as a number.

## CSV

DuckDB infers a column's type from 20,480 rows, and then rounds: 30,000 zeros and one 0.4 summed to 0. Writing floats as
`0.0` was the first fix, and is not enough, because series come in no order and a series of integers may come first. So
integers get the decimal point too, unless no float holds them.
