# Bills for a whole fleet

## The problem

0.9.0's [recipes](bills.md) were wrong for a meter that moved back and for a gap across a tariff's edge. Those that join or group by meter were refused from about 100,000 meters on.
The first two faults need a look at a series' siblings, so their fixes would have been refused too.

## Where a join by meter is finished

| Option | Verdict |
| --- | --- |
| Finish an aggregation in its region, if it keeps the partition labels | It needs a new stage, and so the finalize. A meter that changes site lies in two regions, so the first recipe would gain nothing |
| Leave the joins to DuckDB | Each file would be wrong by itself |
| **The gateway divides the outputs by a hash of the labels that every join and aggregation keeps** | Built, as `Division` and `PartsExport` |

The first two were argued, and not built. The storage nodes run the same fragments as before, so it works in a mixed cluster.
An export first tries the ways of a range query, so whatever worked is as it was. Skipping their spool would save up to 2 GiB of reading, but slices of time serve a `quantile by (zone)` better than its few parts do. A large one is read a run of equal steps at a time, since a year of 2M meters would not fit the spool.
Its months are therefore read at different moments, each after the request arrived. If a node cannot hold one side of a join, the gateway does that join too.

The limits are the spool's 2 GiB for one run, and one part in memory. A `query_range` is not divided, as its answer must fit anyway.

## Measured

These are single runs of the page's commands for 2M meters, under `skerry up --partition-by site` with default settings, on a machine with a load of about 80 on 32 cores. Every row had the right figure.
The meters had only 7 or 13 readings, so this shows that the results fit, and not how long real readings take to scan.

| File | Months | Seconds |
| --- | --: | --: |
| `bills.csv` | 12 | 222 |
| `assets.csv` | 12 | 90 |
| `by-tariff.csv` | 3 | 71 |
| `peak.csv` | 3 | 105 |
| `by-meter.csv` | 3 | 74 |
| `run-0.csv` | 3 | 37 |
| `unchecked.csv`, which streams | 3 | 5 |

So the check of siblings takes the first recipe to about eight times the time of a streamed one, on such short series. The gateway finishes the parts on one thread.

## Finishing them sooner

The same three months of 2M meters with 7 readings, on two storage nodes. Eight cores were shared with other work, so seconds say little, and these are CPU-seconds of the gateway and of the storage nodes. Each is one run, or a cluster's first and last. Every file had the same rows in each build.

| Build | `bills.csv` | `by-meter.csv` | That recipe before it [looked between sites](bugs/by_meter_misses_fall_between_sites.md) |
| --- | --- | --- | --- |
| Before | 55 + 67 | 262 + 165 | |
| A part is divided again, into pieces of about 32 KiB | 39 + 65 | 214 + 173 | |
| An entry's hash is taken from its bytes | 38 + 64, 29 + 51 | 174 + 124 | 96 + 77 |
| Equal fragments are read once | 32 + 54, 30 + 44 | 152 + 83 | 88 + 73 |

Java Flight Recorder ran in both `bills.csv` of the first two rows and in the second's `by-meter.csv`. `unchecked.csv`, which streams, took 9 to 10 + 61 to 69 throughout.

A quarter of the gateway's time had gone into sorting parts of 8,000 meters, and most of the rest into joins whose tables missed the processor's cache. I expected more of the last step: the gateway still sorts and joins each copy. It is kept since it also spares the spool.

**What stands in the way.** One thread of the gateway finishes all parts, so `bills.csv` takes 30 s or more where a streamed export took 12. Parts share nothing, and could be finished side by side, each with a plan of its own. That was not built.

## A meter that moves back

A series' anchor is wrong if a sibling has a later reading before the month.

| Option | Verdict |
| --- | --- |
| Compare with each sibling's latest reading of all time | Exact, but every month reads all history. That cost [seven times](bills.md#a-meter-that-changes-site) the plain recipe for 14 months, and grows. `max_revision` would also be refused once any old year is rolled up |
| A plain selector with a long lookback | A stale marker hides the sibling |
| **Compare within the month before** | Taken. It also withholds a meter that was silent for that whole month |

## A gap at peak hours

| Option | Verdict |
| --- | --- |
| Withhold an hour whose anchor is old | A gap that begins at peak and ends after it has no row at peak, so the bill is silently too low |
| Join each hour with the presence of the one before | A region would hold 6 KB a month for each meter |
| Withhold only a gap that crosses an edge | It needs the time since the last edge, which makes the recipe several times as long, or a new function |
| **Compare the month's rise with the sum of its hourly rises** | Taken. Only monthly values are joined, and a gap in which nothing was used does no harm |

All of these were argued, and only the last of each table was built.
