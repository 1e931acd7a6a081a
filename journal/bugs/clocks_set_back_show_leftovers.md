# Clocks that went back uncovered leftovers, with no warning

Found by an independent test of [lapses](known_longer_retention_shows_gaps.md), and in 0.5.0 too. All clocks stepped back by 2 h for 6 s, under a grace of 1 s. A sum then gave 100 for 200, also once they were right again.

**Cause.** The retention clock follows the median back, so both cutoffs fall as in a lengthening. The controller stored each step of the clock directly, and only an operator's change recorded a lapse.

**Fix** (002ebe8b). Each step goes through `RetentionGaps.withRetention`, as every other change of a running cluster's retention does. It records a lapse, and the warning, whenever the time by which files drop points falls.
A step back of less than the grace uncovers only what files still keep, and records nothing. The warning covers the series of every rule, which it did not for `--accept-clock` to an earlier time.

A clock that never goes back was not chosen. One that began ahead would hide and refuse points that are within their retention.

**Tests.** `RemovalLimitsTest.clocksThatGoBackPastTheGraceUncoverNothingThatFilesCouldDrop`, seen to fail without the fix. `LapsesTest` now sets the clock back too.

**Cost.** One lapse for each such step. If the clock had been far ahead for longer than the grace, the warning names a time that is still to come, and queries have it until then.
Before an upgrade is finalized there is [only the warning](retention_lengthened_before_finalize_shows_gaps.md).
