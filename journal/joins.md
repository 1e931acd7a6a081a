# Joins, and queries that do not fit

## The problem

An alert or a bill needs a meter's tariff, which is a label of another series: `meter_kw * on (meter, site) group_left (tariff) asset_info`.
In 0.6.0 the gateway loaded every series of both sides, with a value for each step. With 100,000 meters, one site's join took half a second, or got 422. With 2M, any join got 422.

## What was built

1. **Filters are carried.** A matcher on a matched label is copied to the other side, down through functions, aggregations that keep the label, and further joins.
   The replica label is never carried, since it would turn the other side into its copies.
2. **Regions join their own series,** if the matched labels include the partition labels. One side is put in a table by signature, and the other passes through it and on into the aggregation.
   The gateway's join uses the same class. Neighbouring series with equal values share one array, so metadata costs memory by series and not by step.
   [Series without the partition labels](rows-without-partition-labels.md) can be anywhere. The plan divides each side by `site!=""` and `site=""`, and joins the second part on the gateway.
3. **What still does not fit is worked through in parts.** See below.

Each row of this table depends on one of the three. Figures are median milliseconds of `tools/bench/joins` on six cores of a busy machine, as a range over three runs, which did not all alternate.
The quantile has two.

| 100,000 meters | Change | 0.6.0 | Now | VictoriaMetrics 1.79.5 |
| --- | --: | --: | --: | --: |
| A site, 120 steps | 1 | 457 to 487 | 16 to 18 | 3 to 5 |
| A site by tariff, 900 steps | 1 | 422 | 18 to 20 | 4 to 5 |
| An alert that does not fire | 2 | 190 to 206 | 104 to 147 | 757 to 973 |
| The fleet by tariff, instant | 2 | 356 to 427 | 129 to 145 | 1,081 to 1,382 |
| The fleet by tariff, 120 steps | 2 | 422 | 237 to 289 | 1,519 to 2,016 |
| A quantile by zone, 360 steps | 3 | 422 | 1,920 to 2,006 | 3,920 to 4,387 |

Where a cell has only 422, that is the status. A site's queries are a new cluster's first twenty, so they ran mostly uncompiled.
With 2M meters the fleet's instant join costs about 3 µs of the six cores for each series read. That was not profiled.

A join in a region can yield one series in pieces, as when a meter's firmware label changes and is not among the matched ones. Joining them there would mean holding both sides.
The pieces share no step, so aggregations and operators take them as they are, and the gateway puts the rest together. Only a subquery over a join needs whole series, so it runs on the gateway.

Prometheus refuses a join if the "one" side has duplicates anywhere, even ones that nothing matches. A region cannot know what others hold, and a carried filter hides such series anyway.
So the rule is now the same everywhere: duplicates are an error only where a series matches them.

## Queries that do not fit

A quantile needs every value at once, but only for one step. So a range can be done in slices. They must all come from one snapshot of each region, or an answer could show half of a write.

| Way | Verdict |
| --- | --- |
| A read for each slice | No snapshot |
| The same, and check afterwards that no region changed | With late data arriving all day, some region always has |
| Nodes keep their snapshots, and the gateway asks for one slice after another | Every node must advance in step. Two such queries can each hold the scan slots that the other waits for. Not built |
| One read with every slice's fragments, kept in a temporary file | **Built.** It reuses the runs of [calendar steps](calendar-steps.md) and the flow control of exports |

The gateway does not guess a query's size. It runs the query as usual, and starts again with the file once that outgrows its memory. The first attempt stops at that point, so it costs less than the second.
A range query whose own result is too large is refused without a second attempt.

**A wrong guess.** The first version took it that any read could be streamed as an export is. But a node reported a region as finished while that region's share of an aggregate was still in its memory.
Losing the node then gave a sum that was too low. A review of the scan found it before any release, and a streamed read now tells the node that it is one.

## Measured

These were recorded at bb4b313d.

    tools/bench/joins bin/skerry 2000000    # or victoria-metrics; 4 minutes

This gives each meter 16 readings and a series of metadata, joins them by meter and site with default memory and no cached results, and checks the answers.
Figures are median milliseconds, as a range over two or three runs on six cores of a busy machine.

| Query | 100,000 meters | VictoriaMetrics 1.79.5 | 2M meters |
| --- | --: | --: | --: |
| One site, instant | 12–20 | 3 | 10–14 |
| The fleet by tariff, instant | 129–145 | 1,081–1,382 | 1,631–2,126 |
| The fleet by tariff, 120 steps | 237–289 | 1,519–2,016 | 4,228–5,392 |

At 347cc9ca, after wide scans were reworked, each ran three times in turn, with the caches of `skerry train`. The machine's other cores were overloaded. Every answer was right.

| Query | 100,000 meters | VictoriaMetrics 1.79.5 | 2M meters |
| --- | --: | --: | --: |
| One site, instant | 14, 15, 13 | 5, 6, 5 | 40, 16, 10 |
| The same, as the cluster's very first query | 118, 108, 83 | 15, 36, 19 | 213, 90, 70 |
| A site by tariff, 900 steps | 29, 20, 11 | 8, 7, 7 | 37, 12, 11 |
| An alert that does not fire | 107, 94, 90 | 1,306, 1,046, 943 | 1,674, 1,050, 870 |
| The fleet by tariff, instant | 145, 154, 86 | 1,670, 1,460, 1,222 | 1,629, 1,447, 1,381 |
| The fleet by tariff, 120 steps | 230, 236, 179 | 2,246, 1,890, 1,677 | 9,319, 4,042, 3,335 |
| A quantile by zone, 360 steps | 2,156, 1,638, 1,607 | 5,198, 4,196, 4,484 | Status 422: over 2 GiB of temporary space |

The first query does not grow with the fleet, and pays largely for cold code: without the caches it took 228, 191 and 190 ms at 100,000 meters.
With them, three single runs of slightly earlier commits took 52 to 65 ms. So it meets the aim of 100 ms only some of the time. Nothing was built to warm a new node's reads.
