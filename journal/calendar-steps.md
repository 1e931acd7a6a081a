# Local days and calendar months

## The problem

A feeder's daily energy for Berlin was 3.5% too high on the day when the clocks went forward, and 3.3% too low when they went back. No step was a month long,
and `timezone=` was accepted and ignored.

## The design

A calendar's steps are uneven, but they come in runs of equal length. Berlin's year of days is five runs: 24 hours, 23, 24, 25 and 24. The gateway parses and plans
the query once for each run, with `step()` as that run's length. All the runs' fragments go into one read, so each region is still read from one snapshot. It then puts the answers end to end.

Nothing below the planner knows of calendars. Storage nodes of 0.6.0 can serve such a query, and the result cache and rollups need no case for it. The same runs later gave
[slices of a large query](joins.md#queries-that-do-not-fit).

The other way was a grid with a time and a range for each step. It was not built. Every range function's loop, subqueries, the messages and the cache would have changed, and a duration such as `[step() / 2]`
would have become an expression to evaluate on the nodes. Its gain is that series are selected once, where a year of months now selects them about eleven times, each for its own month.

## Choices

- Steps are counted from `start`, so the months after 31 January end on 28 February and 31 March.
- Havana's and Santiago's clocks go forward at midnight. A `start` at 01:00 on such a day is taken for the start of the day.
- `timezone` with a step of hours gets 400. Six local hours could mean either of two things on the day of a change.
- `increase` extrapolates, so its days do not add up to its month. `anchored`, from Prometheus 3, takes the last reading before the window instead. A node of 0.6.0 would ignore that
  field and extrapolate, so it is refused until the finalize.

Later, [multiples of `step()` came to count steps](bills.md#the-month-before), and `anchored` to look back without limit.

`CalendarTest` compares a year of days and of months in four zones with sums by each reading's local date. They are equal.
