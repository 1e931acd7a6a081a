# An InfluxDB delete takes a series of another spelling that begins meanwhile

**Open.** Found while fixing [the delete of another spelling](influx_delete_takes_other_spelling.md). With the controller paused, a new series of `grid power_max` got its first point after the gateway's look, and the delete of `grid_power max` took it.

**Cause.** The look and the delete are two steps, and the delete goes by the name. 0.7.0 renamed such a series if its region had the first spelling, and otherwise took it whenever it had begun, which was worse.

**What was considered,** and not built:

- A selector for each series that the look found. A request holds 128 KiB of selectors, and a new series with one more label would still match.
- A second look afterwards. The points are hidden by then.

**Left to try.** The delete carries its measurement, and each region works out which series to spare as it makes the tombstone. That needs a new stored form, which reads, purges, rollups and restores must all follow.

**Test.** The script `influx_delete_races_new_spelling`.
