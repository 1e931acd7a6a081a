# A year in UTC had 365 days

Found by an independent test of queries in 0.7.0.

**How it showed.** With `step=1y&timezone=UTC`, the steps left 1 January after a leap year.

**Cause.** UTC was dropped as changing no answer, before the step was looked at.

**Fix.** d9bee217 takes calendar years whenever `timezone` is given. Without it, `1y` is 365 days, as in Prometheus.

**Test.** `InAndOutTest.billsFollowTheCalendarAndLoseNothingInAGap`.
