# An InfluxDB delete took series of another measurement

Suspected by the author of [spellings by series](../spellings-by-series.md) (39ae50c4), and then shown on real processes. A delete of `_measurement="grid_power" AND _field="max"` also took `grid power_max` under other tags, with a 204.
0.7.0 refused it if a region had both spellings. Where a region had only the other one, 0.7.0 took it too.

**Cause.** The delete goes by the metric's name, and looked only for renamed series to learn of a second spelling. Since 39ae50c4, a series with other tags is not renamed.

**Fix.** From the finalize, the gateway asks the regions for the matching series that lines of another measurement have made (`ReadTask.ListSpelledOtherwise`). If there are any, nothing is deleted, and the 400 lists them.
It now lists [series of no known spelling](influx_delete_takes_unseen_spelling.md) too.

**Not chosen.** Sparing those series. A tombstone is a selector, which cannot leave out single series. Refusing every name with two underscores would refuse most of Telegraf's.

**What remained.** [A series that begins while the delete is under way](influx_delete_races_new_spelling.md).

**Cost.** One more listing for a delete whose name has two underscores. It goes by each series' first and last time, so a series with a gap over the whole range also has the delete refused.

**Test.** `TokenSightTest.anInfluxDeleteNeverTakesAnotherSpellingUnderOtherTags`.
