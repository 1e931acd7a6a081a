# A lookback for each selector

## The problem

The README advised a lookback of 20 minutes, for meters. A substation that reports each second then counted in a sum 19 minutes after it fell silent: 145 MW for 50. Line protocol has no stale marker, and one lookback cannot suit both.

## Who decides a series' lookback

| Option | Verdict |
| --- | --- |
| Guess it from each series' own gaps, as VictoriaMetrics does | An answer would depend on the range that happened to be read |
| Send the rules to the storage nodes, which match each series | A sum of the fleet reads no key today, and would have to. Cached results and recent points would need to know the rules too |
| Allow only rules on the metric's name | One metric often comes from both kinds of device |
| **The gateway divides a selector into parts with one lookback each** | Built, as `Lookbacks` |

The first three were argued, and not built. With the fourth, storage nodes, their caches and the messages did not change. A changed rule gives other fragments, so no cached step can be stale.

A selector that names its metric, under rules on names, stays one part and costs nothing. Otherwise each part is a scan. Functions and aggregations are still pushed down, but joins are not.
The opposite of a rule with two conditions is two parts, so rules can multiply. A change is refused if it could make over 128. Adding matchers only removes parts, so it is enough to try the empty selector.

A matcher on the replica label would read a pair's copies apart, and count them twice. Such a rule is refused. If the label is declared after the rule, every series is taken to lack it.

## One setting for each rule

The plan had one list. Two gateways that each added a rule would then have lost one of the two, unless the controller learned to edit that list. A setting for each needed only a way to remove a setting.

## The test

A series with a lookback of its own must read as if a stale marker followed each of its gaps by that much. `LookbacksTest` compares the two on 2,000 random queries, with random rules that overlap.

## The rules in 0.9.0

These add to [the manual](../docs/querying.md).

A series that falls silent counts for that long too.

A series takes the longest of the lookbacks whose selectors it matches, or else the cluster's, which `skerry lookback 1m` sets. `--remove` removes one, and there can be 64. Over HTTP, `POST /admin/lookback` takes `period`, `match[]` and `remove=true`.
The parameter `lookback_delta`, or `max_lookback`, overrides them all for one query.

Select by the metric's name where you can. If a query's own selector does not tell which lookback applies, it is read once for each, and its joins run on the gateway.
