# A subquery drops names as a query does

**Problem.** Prometheus drops a metric's name as soon as a function such as `rate` has run. Skerry drops it late, so that a storage node
need not know what series the others hold. Inside a subquery that is visible: a renamed metric is one series in Prometheus, and was two here.
Four repairs had built a third rule, in which the meaning of a subquery depended on whether each of its selectors named one metric, and on which
windows held an overlap. It took `SeriesParts`, and left four open bugs: [a wrong number](bugs/subquery_over_renamed_metric.md),
[a step that differed from the instant query](bugs/subquery_step_differs_from_instant.md), and [two](bugs/subquery_join_keeps_third_row.md)
[refusals](bugs/absent_over_nested_subquery_refused.md).

**Decision.** Names that are due to go are dropped at the end of each subquery, by the code that drops them at the end of the query.
Equal label sets are then one series, and two values at one step get 422.

| Option | Result |
| --- | --- |
| Drop late only, as `promql-delayed-name-removal` does | The least code. But `min_over_time((abs(errors) or 0 * requests)[1h:])` then differs from a default Prometheus with a 200, and that is what people run. Not built |
| Drop at once | `sum(rate({job="a"}[5m]))` is documented, and Prometheus' own scripts read a name after `rate`. Not built |
| Drop at a subquery's end, on the gateway only | Tried in 2e06d32e. A month over 1,000 series [got 422](bugs/subquery_without_name_refused.md), since the gateway held every inner step |
| **Drop at a subquery's end, on the nodes too** | Chosen |

**On the nodes.** All metrics of one label set are in one region, and in one batch of its cursor. The planner marks the first subquery above a
selector whose metrics can collide (`OverSubquery.joinsMetrics`). The runner keeps each key's inner values until the batch ends, and then runs the
rest of the pipeline. Holding a whole region would take 345 MB for 1,000 keys over `[30d:]`, more than a query may have. So the scan asks for smaller
batches, which keep the held values under 8 MiB. A node of 0.6.0 skips the new field, and answers as it always did until it is upgraded.

**Gain.** The four scripts hold, with and without their controls. `DroppedNamesTest` asks a real cluster and Prometheus 2.42 the same random queries.
Of 20,000, Prometheus answered 8,960 with at least one series. Skerry gave the same answer to each of those, and to each empty one.

**Cost.** `sum(max_over_time(rate({job="a"}[5m])[1h:]))` used to answer, and now gets 422 if two metrics have the same labels, as it does in Prometheus.
`label_replace` can copy the name to a label first. Time, in ms, for three warm runs over 1,000 label sets in one region. The machine was busy, and the
third row, whose code did not change, shows how much that matters:

| `max(max_over_time(rate(X[2h])[30d:]))` | 0.6.0 | Now |
| --- | --- | --- |
| `{job="a"}`, a metric that was renamed half way | 1,490, 1,509, 1,317 | 2,025, 2,146, 1,743 |
| `{job="b"}`, one metric | 1,890, 1,624, 1,594 | 1,412, 1,833, 2,723 |
| `one_v`, the same by name | 1,583, 1,614, 1,600 | 2,568, 2,067, 1,849 |
| The first, over `[1d:5m]` | 22, 24, 24 | 21, 21, 24 |

**Wrong guesses.** `sum(avg_over_time((g > 0 or -g > 0)[4m:1m]))` was tested to be one series, as if Prometheus said so. It has `g` and `{}` there, and refuses the
query. It is now the sum of those two. And the first version returned an instant result in one order when pushed down and in another when not, since rows were sorted
while they still had their names. `PushDownTest` caught that.

**What still differs.** A name that is due to go can be read as `__name__` until then, by `label_replace`, `by` and `on`. Prometheus' scripts demand that.

## The rules in 0.9.0

These add to [the manual](../docs/querying.md).

Functions such as `rate` drop the metric's name. Skerry does that only at the end of a query or subquery, so `sum(rate({job="a"}[5m]))` works over several metrics.
If two series then have the same labels and a value at the same step, the query gets 422. To keep them apart, copy the name to a label:

    label_replace(rate({job="a"}[5m]), "metric", "$1", "__name__", "(.+)")
