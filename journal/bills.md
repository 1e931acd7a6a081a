# Bills that are right or refused

## The problem

Tried as a grid operator would, 0.8.0's billing command gave wrong figures with no warning. Each followed from PromQL's rules, and each is a script now.

| Case | Right | 0.8.0 | Why |
| --- | --: | --: | --- |
| One estimate is 1 kWh above the next reading | 310 | 48,461 | `increase` took the fall for a restart |
| A day of a meter that reports every 15 minutes, off the hour | 96 | 95 | Its last reading before midnight was older than the lookback of 5 minutes |
| Two readings are missed at a month's end, in a year | 350,400 | 350,370 | The same, with a lookback of 20 minutes |
| January, seen from February with `offset step()` | 310 | 280 | It went back by February's length |
| The meter's `site` changes during a gap | 310 | 270 | That begins a new series |

[The earlier fix](bugs/monthly_bills_lose_energy_in_gap.md) for the gap was a flag in the recipe, `--lookback 400d`. It left the default wrong, and made every meter's month read 14 months.

## The reading that a bill starts from

| Option | Verdict |
| --- | --- |
| Look back by the range as well, and refuse a series that has no anchor there but began earlier | To refuse, one must already search all history. Having found the reading, it is better to use it. One silent meter would also stop the fleet's bills |
| Read all history, and let the store skip to the last point before the window | Every meter pays for every old file, and the skip does not work for pairs, rollups or after a stale marker |
| The gateway asks again for the series that lack an anchor | It would work on nodes of 0.8.0, but reads a region from two snapshots, and an aggregate on the node does not say which series those are |
| **The node puts such series off, and reads them again from further back** | Built, as `AnchorSearch` |

The first three were argued, and not built. A scan reads a 16th of the range before it, or half an hour. A series with no point there is remembered by its labels.
After the cursor's end, the time before that is searched for those series, in the same snapshot and with 32 times the reach, until that passes 100 days, and then from the beginning. For up to 1,024 series, matchers made of their labels let the indexes skip the others.
The search reads in parts and keeps each series' last number. A last pass reads their windows again, and puts that point in front.

The first version (80ccbc38 has it) read each such series again whole, from the wider reach to the window's end, so that a pair's copies and buckets were joined in one cursor. An independent test found three faults in it.
These are single runs on a small node with 27 MiB for the query, and the machine was busier for the first column, where the plain `delta` took 0.20 s against 0.16:

| Case | Read again whole | Searched in parts |
| --- | --- | --- |
| `increase(x[1h] anchored)` after three silent days, with 20 days of seconds before them | 422, with the advice to shorten the range | Right, in 0.09 s |
| A day of 100,000 new meters in one region | 5.9 s | 0.46 s |
| The same for 200,000 | 422 | 0.82 s |
| A series from before and after its label became the replica's | A broken invariant, and 503 after 15 s | The usual 422 |

The new meters had each been held as objects, listed in a matcher and read three times. Those three were changed together, and not timed apart.
One cursor was never needed, since the cache already relies on a pair being joined in the same way whatever the range.

Three things had to follow:

- **The cache.** A step now depends on all earlier time, so a change discards every later step of such a query in its region.
- **Rollups.** Each step gathered everything since the earliest possible anchor, which would have been quadratic. It now keeps the last bucket and the last raw point.
- **Subqueries over several metrics.** They join a key's metrics within a batch, and a series that is put off leaves its batch. Such a subquery now runs on the gateway.

Prometheus' scripts want `changes(x[1m] anchored)` to ignore a point six minutes back, so not every anchored range can look back without limit. `increase` and `delta` always do, since amounts must add up.
`rate`, `changes` and `resets` do from a day on. A short rate is better without it: a month's gap would be one spike, and each new pod would search history.

A node of 0.8.0 skips the new field, and would look back less far than its neighbours. So the gateway sets it from level 6, and until then every node has the old meaning.

### Measured

With the first version, a month's bills for 30,000 meters with 14 months of history took 0.29 to 0.35 CPU-seconds, against 0.97 to 1.24 for 0.8.0's recipe with 400 days. Both were right.
0.8.0's default took 0.12 to 0.22, and got 29,700 bills wrong. So being right costs about twice that, with one meter in 50 read again. These are five runs each, in turn, on a machine that was too busy for wall times to say much. The meters read four times a day, and one in 100 had a gap of 3 to 200 days. `tools/bench/bills.py` did this at d01d0d58.

It now times [2M meters beside VictoriaMetrics](../docs/benchmarks.md#bills). The aim was half of the peer's time, and it took an eighth to a quarter of the peer's right recipe, or a quarter to a third of its `delta`. So it was not profiled.
That `delta` got 98% of the bills wrong, presumably since it does not find a reading from a day before. The peer is Debian's 1.79.5, and newer ones were not tried.
The gateway's resident memory peaked at 3,291 MiB before the exports and 3,292 after, but it takes its whole heap at the start, so that shows only that they fit. The peer's peaked at 5,607 MiB.

## A fall

Prometheus' scripts require a fall from 3 to 2 to be a restart. So the recipe now uses `delta`, which is exact whatever the estimates, and lists falls with `resets`. That left the old recipe, which is in users' scripts.

| Option | Verdict |
| --- | --- |
| A warning | The wrong figure still goes into the file, and the command succeeds |
| Take a small fall as no restart, as VictoriaMetrics does. It gave 311 | A guess, and wrong for a young meter. A bucket keeps only the sum of the values that fell, so rollups would answer otherwise |
| Refuse every fall under calendar steps | A daily count of requests could not be asked once a process had restarted, and `[31d]` would still overcharge |
| Refuse small falls at every range | A counter that mostly rises as its process starts falls a little at each restart, and would fail a fleet's rule |
| **Refuse a fall to more than half, in an anchored range of a day or more** | Built, as `DoubtfulFall` |

A bucket cannot show where a fall ended. It passes only if it ends at half its first value or less, and lost no more than one and a half times that value. So rollups can refuse a restart that raw points took.
An estimate of over twice the register, such as one with an extra digit, still counts as a restart in `increase`. `delta` is right there too.

## A register that starts again

`delta` bills a register that wraps from 99,990 to 0 at −99,690 kWh for 310, where `increase` gave 300. It also bills a meter that changed site at 270, since the new series starts from its own first reading. So the recipe that mended estimates was silently wrong twice more.

| Option | Verdict |
| --- | --- |
| Refuse such a fall in `delta` | It would fail every gauge that halves. In a large fleet some meter is replaced every day, and would stop all bills |
| A recipe that withholds such meters | It needs `resets`, which rollups cannot answer, and reads everything twice |
| A function that takes a small fall for a correction, and withholds the bill at a large one | It would guess for a young meter and a refurbished one. A bucket does not keep where a fall ended, so rollups would answer otherwise |
| **A function that withholds the bill at any fall, and without a reading from before** | Built, as `consumption` |

The first three were argued, and not built. `consumption` gives NaN for that series and step alone, so the rest of the fleet is billed, and a sum over it shows the doubt. A bucket knows whether it holds a fall, so rollups give the same answer.
The price is that a high estimate, which `delta` bills correctly, now needs a look too, until a revision corrects it. So does each meter's first month.

Two cases are in no single series' readings: a new register that stands higher, and labels that change and change back. The manual names both.

## The month before

Under calendar steps, a range or an offset that is a whole multiple of `step()` now counts steps. The parser finds the multiple by evaluating the duration for two other lengths of a step.
[Runs of equal steps](calendar-steps.md) are cut wherever any such distance changes. Nothing below the planner changed, so it is right in a mixed cluster.

`offset 1mo` was the other choice. It needs a unit that is no duration, and would have left `offset step()` and `[12 * step()]` silently wrong.

## A meter that changes site

The store cannot know that two series are one register, and they may lie in different regions. So this is a second recipe, which picks each meter's latest reading with `topk` of `ts_of_last_over_time`.

- `max by (meter)` is shorter, but bills an estimate that was the last reading at the old site.
- A plain selector with a long lookback reads less, but a stale marker hides the old series, and its gap is lost again.
- A function that joins series by a label would have to look for the anchor in every region, for series with no point in the month. That is the same scan of history.

It took 2.2 to 2.6 CPU-seconds in the run above, seven times the plain recipe, and that grows with the history.
Letting `last_over_time` skip to a series' newest piece, as a plain selector does, was expected to remove most of that. It was built (80df67d6) and removed: it took 2.0 to 2.3, in a later run where the plain recipe took 0.34 to 0.46 and 0.8.0's 1.14 to 1.38.
By reading, a file of long series lists each as one piece with no end, so nothing can be skipped there. The scan would have to ask for the latest number, and look past stale markers.

## Smoothed ranges

`smoothed` needs the point after a window too. With an anchor of any age but Prometheus' lookback ahead, a month would end at its last reading while the next began on the line across the gap, and the part between would be in neither.

Searching forward without limit would mend that, but every live series lacks a next point, so each would be read three times more, and no step could stay cached. So a gap is shared only if it is short enough to be seen from either side. That depends on the gap alone, and both windows agree.
The limit is twice the lookback, which covers every gap that Prometheus shares at a window's end, or half an hour for meters under the default lookback.

Prometheus 3.17's candidate has `min_of` and `max_of` ignore a NaN, while 3.14's scripts demand NaN. Both cannot pass, so those functions stay as they are until the scripts in use are renewed.

## The test

`BillsModelTest` runs the simulated cluster against a calculation from local dates. Its meters go silent for up to 130 days, change sites, get estimates and stale markers, and come from HA pairs. Readings are deleted and rolled up, while regions flush, move and split.
Bills are anchored, smoothed and by meter. Each is asked with the cache before and after a change, and without it, with and without push-down. 40 seeds pass.

| Planted bug | Seeds of 6 that fail |
| --- | --: |
| The cache ignores changes before the first reach | 5 |
| Falls inside a bucket are not checked | 4 |
| The search ends at 100 days | 6 |

Its first version asked every panel in each round. The simulator's small cache then served as few as 72 steps in a run. Its pairs also failed in 2 seeds of 12, which was the test's fault: with the default interval of an hour, readings of two replicas 15 minutes apart count as one.

## The rules in 0.9.0

These add to [the manual](../docs/querying.md).

- **An anchor may be of any age,** whatever the lookback. A series without a recent one is looked for in old files, so a new series can need the object store. Any change discards all later steps from the [cache](../docs/querying.md#the-result-cache). Only `rate`, `changes` and `resets` over less than 23 hours stop at the lookback.
- **A doubtful fall gets 422** from `increase` and `rate` over 23 hours or more. That is a fall to more than half the value before, which may be a correction or a restart, or one inside a [rollup](../docs/rollups.md) that could be such. Use `delta` for a meter, and leave out `anchored` for a counter that restarts.

Where an anchor may be of any age, a gap is shared only if it is at most half an hour or twice the lookback. A longer one counts as with `anchored`, so windows still add up. Doubtful falls are refused here too.
