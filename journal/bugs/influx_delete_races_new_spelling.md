# An InfluxDB delete took a series of another spelling that began meanwhile

Found while fixing [the delete of another spelling](influx_delete_takes_other_spelling.md). With the controller paused, a new series of `grid power_max` got its first point after the gateway's look, and the delete of `grid_power max` took it.

**Cause.** The look and the delete were two steps, and the delete went by the name.

**Fix** (15769935). The delete carries its spelling, and its tombstone spares each series that [a file records](../spellings-in-files.md) as of other lines. Files never change, so reads, merges and purges agree. A volume has no spellings, so it leaves such a series to its files.
The look stays, to refuse for series whose measurement nothing records, and to keep a dry run's count true.

**Not chosen.** A list of spared series in the tombstone has no bound, and a region would have to read its files before it could take the delete.

**What it does not cover.** An import that runs during the delete has no measurement, and is taken by its name.

**Test.** `StoredSpellingsTest.aDeleteOfOneSpellingSparesAnother`.
