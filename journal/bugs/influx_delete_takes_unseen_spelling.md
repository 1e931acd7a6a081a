# Open: an InfluxDB delete takes a spelling that it cannot see

Found by an independent test of the fix for [influx_delete_takes_other_spelling](influx_delete_takes_other_spelling.md).

**How it showed.** A delete of `grid_power max` took a series of `grid power_max` whose points were in their grace, and one that `restore --match` had brought.

**Cause.** The check lists only visible series, and a restored series has no spelling.

**Test.** The script `influx_delete_takes_unseen_spelling`, which is expected to fail.

**Not yet tried.** Keeping each series' spelling in its files would end this, with [the other leftovers](../spellings-by-series.md).

**Kept, though it is new.** 0.7.0 holds in this case, because it renamed one of any two spellings in a region. That [took whole series from other senders](other_db_renames_metric.md) in plain use, which was worse.
