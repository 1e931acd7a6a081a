# An InfluxDB delete took a spelling that it could not see

Found by an independent test of the fix for [influx_delete_takes_other_spelling](influx_delete_takes_other_spelling.md). No release had it in this form.

**How it showed.** A delete of `grid_power max` took a series of `grid power_max` whose points were in their grace, and one that `restore --match` had brought.

**Cause.** The check listed only visible series, and took one with no known spelling for meant.

**Fix** (15769935). The check reads [what the files record](../spellings-in-files.md), of expired points too. It refuses the delete unless each matching series is known to be of that measurement.

**Not chosen.** Refusing every name with two underscores would have removed the check, and most of Telegraf's deletes by field with it.

**Cost.** Such a delete now gets 400 for series that only imports or other protocols wrote, and names them. For files of 0.7.0 the name's first spelling counts, as it did then.

**Test.** `StoredSpellingsTest.expiredAndImportedSeriesShowTheirSpellings`, and `TokenSightTest.anInfluxDeleteNeverTakesAnotherSpellingUnderOtherTags`.
