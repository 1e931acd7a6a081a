# `step()` was no month inside a subquery, or beside `@`

Found by an independent test of bills in 0.9.0.

**How it showed.** Three months summed to 23,223 kWh for 17,592, and January as a baseline changed from row to row.

**Cause.** The parser resolves `step()` for the outer step. A subquery's steps are aligned to 1970, and `@` moves the window to another month.

**Fix.** Under calendar steps, such a duration gets 400. `2 * step() + 1h` had the same fault, and now counts two months and an hour.

**Cost.** Such queries must name a fixed duration, even in UTC by days, where they were right.

**Not taken.** Subqueries on a calendar need uneven inner steps on the storage nodes. That was argued, not built.

**Test.** `CalendarTest.aStepThatWouldNotFollowTheCalendarIsRefused` and `multiplesOfAStepCountMonths`.

An independent check found the changed row of `CalendarTest` right and as strict: with `offset (step() - 1d)` the window is the month before, moved by a day. Four such ranges counted the right hours on a cluster.
