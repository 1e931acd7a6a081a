# Open: a lost entry takes the later rows of a series that it named

**Found by.** Admitted in the manual. [Its script](../../testing/known-bugs/scripts/lost_entry_takes_its_series.py) shows it on real processes.

**How it shows.** The entry that first names a series is damaged on every disk. After a forced recovery the series' four later points are gone too, though their entries are sound.

**Cause.** Later entries have only the series' number, and until the next flush nothing else has its name.
