# Pushing queries down

## The problem

A fleet-wide `sum` reads millions of series that live on many nodes. Sending them to a gateway is out
of the question, and writing the engine twice, once for nodes and once for the gateway, would give two
sets of bugs.

## The design

Planning and running are separate, and neither does I/O. The planner turns a query into *fragments*
(a selector, a list of per-series stages, and at most one aggregation) and a remainder. Nodes run the
fragments. Whatever cannot be pushed runs on the gateway through the same stage and aggregation classes,
so a planner with push-down turned off is a ready-made reference for property tests.

All fragments of a query go in one request. That is possible because a scalar that depends on data, as in
`x > scalar(y)`, simply ends push-down at that point, and no fragment ever waits for another's result.

Three choices in PromQL's semantics follow from this:

- **Metric names are dropped late.** Default Prometheus fails `sum(rate({job="a"}[5m]))` if two series
  differ only by name. To fail the same way we would have to find such pairs before aggregating. Its
  delayed-removal mode, which its own test scripts use, needs no such check, so we took that.
- **`topk` breaks ties by labels.** Otherwise the answer would change with placement.
- **Sums keep huge values in a second, scaled accumulator.** Prometheus switches to an incremental mean
  on overflow, which depends on order and cannot be merged.

## What the first version got wrong

The three benchmark shapes looked fine at once, so we timed shapes we had not designed for, on 2M series
(200,000 a metric). These are single runs on a busy shared machine; the "before" commit is "Add the query
benchmark, the read API's system tests and its manual".

| Query | Before | After | VictoriaMetrics 1.79 |
| --- | --: | --: | --: |
| `sum(meter_voltage * meter_current)`, instant | out of query memory | 55 ms | 1,490 ms |
| The same over a day | out of query memory | 650 ms | 3,270 ms |
| `sum by (site) (meter_power)` over a day, 2,000 groups | out of query memory | 460 ms | 1,200 ms |
| `meter_power`, 200,000 series returned | 715 ms | 455 ms | 1,010 ms |
| `sum by (device) (meter_power)` | 1,320 ms | 930 ms | 1,470 ms |
| `quantile(0.9, meter_power)` over a day | out of query memory | still refused | 3,420 ms |

- We had assumed that operators between vectors belong on the gateway. But partitioning ignores the metric
  name, so two fields of one device are always in one region. Nodes now keep the right side for one
  region at a time and stream the left side past it.
- Each of a node's 12 scan threads built, and sent, its own copy of every group. They now merge into one
  set on the node, and early if theirs grows large. Sharing one table under a lock for every series was
  the other option; we did not build it, because the common case is a single group.
- Labels were arrays of strings, decoded for every series of an answer. They are now the stored key
  itself, and are copied straight into the JSON.
- An exact quantile needs every value: 19M of them here. We refuse it and do not approximate.

## What the tests found

The property test found one fault: a range function whose parameter depends on data returned its series in
arrival order. The conformance scripts passed on their first run, which made us plant bugs to see whether
our own tests could fail. Two of six survived: one in `topk` ties after pruning, and one described in
[read-protocol.md](read-protocol.md). Each got a test of its own.
