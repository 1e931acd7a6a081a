# The manual's monthly bills lost the energy of a gap

Found by an independent test of queries in 0.7.0.

**How it showed.** A meter missed two readings at a month's end. The twelve months summed to 350,370 kWh, and the year was 350,400.

**Cause.** `anchored` looks for its first reading only within the lookback, as in Prometheus. The manual's command used the cluster's lookback, and `skerry export` could give no other.

**Fix.** d9bee217 lets `skerry export --query` pass on the API's `lookback_delta`, and the recipe gives 400 days. The function is unchanged.

**Test.** `InAndOutTest.billsFollowTheCalendarAndLoseNothingInAGap`. The finder's script has the old recipe written into it, and still shows the shortfall. A copy with the new recipe holds, and wants the exact sum where the original also accepted a warning.

**Not taken.** These were argued, not built. Letting `anchored` look back a further step under calendar steps would still lose a silent month. Letting it look back to the query's start would make every daily query read its history once for each run of equal steps.

**Cost.** The recipe reads up to 400 days more for each run of equally long months.
