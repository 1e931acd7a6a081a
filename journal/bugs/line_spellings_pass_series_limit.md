# Further spellings of a known series do not count as new series

**Open.** Found while fixing [the same for OTLP](new_spellings_pass_series_limit.md). A name with 30 underscores made 30 series under a limit of 10. 0.7.0 does the same.

**Cause.** A gateway asks the leader about the name as sent. The region renames the series after the acknowledgement.

**Why it stays.** The question would have to carry the spelling, and the leader learns its known series from files, which have none. If it counted every spelling that it does not know,
it would [refuse known series after a restart](renamed_series_always_count_as_new.md). Files that record spellings would end this too.

**Test.** The script `line_spellings_pass_series_limit`.
