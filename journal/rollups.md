# Rollups

Replaces the paragraph on rollups in [formats-of-level-4.md](formats-of-level-4.md).

**Problem.** The only way to keep coarse history was a recording rule beside a short retention. A meter's backlog never entered it (40 kWh raw, 20 rolled up), and every
dashboard had to be rewritten for the new names.

## The design

1. **A rule's stored period is a point's whole life.** `30d --rollup 1h:7y` is stored as seven years, with "1h after 30d" beside it. Expiry, lapses and reads needed no change, and
   code that overlooks rollups keeps more.
2. **One rewrite swaps raw points for buckets,** in one manifest. The two never exist side by side, so nothing is kept in step, and no query chooses a resolution.
3. **A bucket's fields are points of the same metric, under the series' key with a mark,** as a replica's copy is. Merges, settling, splits, volumes and backups do not know of them.
4. **Times that may be rolled up take no writes.**

Only this design was built. The others were dropped on these arguments.

| Other way | Why not |
| --- | --- |
| Rollups beside the raw points, made again after each correction | It needs a test of staleness for each window, a choice in each query, and a guard that expiry waits for the rollup. Its gain is speed on recent history, which the result cache gives |
| Files with a resolution, and a metric for each aggregate | The planner must keep two kinds of file apart, and every matcher on names must strip a suffix |
| A new kind of value that holds a bucket | A new file version, and a case in every decoder. A sum would decode all seven fields |
| Expand a bucket into made-up samples for PromQL | No change to the functions, but a query costs what the raw points did, in time and memory |
| Warnings from the storage nodes, by what they read | Exact, but they would have to pass through the cache step by step, and an export has sent its headers by then |
| Widen a short window to one bucket | `sum_over_time(x[5m])` would jump twelvefold where hourly rollups begin |

## Late writes

A bucket cannot take a correction, nor tell a resend from a new point. So a node waits 35 s after it hears of new cutoffs, which is a gateway's lease and a write's deadline, and the region then flushes.
With the default grace of a day the wait is idle, but the grace can be a second.

A longer period would open rolled-up times again. Adding such writes to the buckets counts resends twice. Letting them replace the buckets loses an hour to one correction. Deleting the rollups, as a lapse does with
expired points, destroys years. So the settings keep the former cutoffs, and writes before them are refused. They open again once the rollups have expired.

I first added `--reopen` (e9ae090b), after which a bucket gave way to as many points as it held. Fewer were acknowledged and never shown. That breaks the first promise whatever the prompt says, so it was removed.

## Deletes

A delete that cuts a bucket can refuse, keep deleted values in the sum, or take neighbours. It takes the bucket, since an erasure must succeed, and the dry run counts it. A file's spans begin
with its first bucket, so that a read or delete of a bucket's middle finds the file.

## What tests found

- **An HA pair's choice depends on neighbours.** Once those before a boundary are rolled up, a sample after it that was hidden can show. I first hid all up to the next shown sample.
  The model test failed on 5 of 300 seeds, where a skewed counter fell later than that: an increase of 60 became 1,127. Now the rewrite reads the following samples with and without the
  earlier ones, and stores the difference. 400 seeds pass. A reader of counters sees other samples than the rest do, so where they differ both sets of buckets are stored.
- **An old record of former cutoffs does not cover a newer one,** though it reaches later, if the series had simply expired under it. The property test of rule changes found that before it landed.
- **An independent test** found that a delete of `{replica!="a"}` took a pair's whole rolled-up history, and that dry runs and look-ups missed a bucket which their range only cut. I had seen the first and
  thought a sentence in the manual enough. Such a delete is now refused.

By reading, a pair's sample just after a boundary can still become hidden, where neither replica has three scrapes in a row. That is [the known limit](../docs/ha-pairs.md#limits) that deletes have too.

The simulator's `ROLLUPS` compares five functions with the raw points through chaos, splits and restores. It catches the planted `rollup-before-flush` and `rollup-forgets-resets` within five seeds each.

## Cost

[The figures](#measured) are single runs at e9ae090b. Hourly buckets of minutely readings take a seventh of the bytes, and a quarter to two fifths of the query time.

Buckets of 15 readings are no quicker to query than those readings, and points that a rollup keeps as they are take twice the time of raw ones. I had expected both to be cheaper.
By reading, marked keys take the slow path of HA pairs, which lists every column's chunks and copied points one by one, and each bucket becomes an object. The copies have since become block
copies. That was not timed, and no profile was taken.

Keeping up to four points as they are was not in the plan. At 16 to 18 bytes a bucket and 1.4 a point, an hourly rollup of 15-minute meters would have tripled their size.

### Measured

    tools/bench/rollups 200 60    # 3 minutes; needs NumPy

This stores 60 days of a counter and a gauge for 200 meters that report each minute, 34.6M points, and rolls them up twice. `2000 900` gives the last two rows, with 23M points.
Each is one run on four AMD EPYC cores, with median times and the result cache bypassed.

| Stored as | MB | CPU-seconds to make | The fleet's daily `increase` | Hourly means by zone | A site's daily peaks |
| --- | --: | --: | --: | --: | --: |
| A point a minute | 39.2 | | 83 ms | 94 ms | 14 ms |
| Rolled up to 15m | 18.1 | 5.3 | 106 ms | 104 ms | 12 ms |
| And then to 1h | 5.2 | 2.6 | 21 ms | 37 ms | 4 ms |
| A point each 15 minutes | 33.1 | | 58 ms | 87 ms | 13 ms |
| Rolled up to 15m | 32.1 | 6.0 | 142 ms | 174 ms | 17 ms |

A bucket takes the room of about seven points, and the query time of about twenty. So choose a resolution of at least twenty readings: neither 15m nor 1h saves anything on meters that report each 15 minutes.

## Extreme values

An independent test found `increase` giving NaN over rollups where the raw points gave an infinity, since a reader subtracts what it has already seen of a bucket's falls. Means of values near 10<sup>308</sup>, which some devices send for "no reading", overflowed too.
Mending each formula would have left the order of overflows wrong. So a value beyond 10<sup>290</sup> now stays a point, and the points on each side of it make buckets of their own. A series of nothing but such values is not made smaller.
Three of the four cases of `RollupReadsTest.extremeValuesGiveWhatTheRawPointsGave` failed before.

## The rules in 0.9.0

These add to [the manual](../docs/rollups.md).

Rollups include late readings, corrections and deletes, and count an HA pair once.

- A resolution must divide a day, and of any two in a cluster one must be a multiple of the other. That includes a former resolution, until its points expire. Where several rules match, the finest counts.

- A new period alone keeps a rule's rollups, and is refused unless they outlast it.
- A window that cuts a bucket is estimated as if the points were evenly spaced, with the whole bucket's minimum and maximum. Other functions use each bucket's first and last value.

Raw points go on answering until compaction replaces them, up to 45 days after their grace.

A delete by the replica label gets 400 if it reaches back to rollups.
A bucket expires when its end does.

Rolled-up times stay closed to writes even under a longer period, since a bucket cannot tell a new point from one that it holds. Times whose rollups had expired open again.
Skerry remembers each such change until the new period has caught up, and refuses one that would make more than 64.
To open rolled-up times, let the rollups expire: give the same selector its former period with `--rollup none`, wait for the grace, and then lengthen it. That works only if no other rule that may match its series has been added or lengthened since.
