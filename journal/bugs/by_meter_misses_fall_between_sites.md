# The recipe by meter missed a fall between two sites

Left by [the fix of that recipe](by_meter_bills_a_fall.md), and noted by the independent test that made it.

**How it showed.** A meter read 100 and 500 at one site, and then 200 and 300 at another. Its bill was 200, where a fall should give NaN.

**Cause.** The recipe saw a fall within one series by `resets`, and one below the month's start by the lowest reading. This one is neither.

**Fix.** A month is billed only if the meter has one series in it, or two of which the older ends no later and no higher than the newer begins. Neither falls, so their readings in order cannot.

**Not chosen.** A subquery of each hour's highest reading misses a fall that is made up within the hour. PromQL cannot merge two series' readings, so nothing exact exists for series that take turns.

**Cost.** A meter that changes twice in one month, or reports from two sites at once, gets NaN even if it never fell. The page says how to get its figure. For 2M meters the gateway takes [1.7 times the CPU](../fleet-bills.md#finishing-them-sooner).

**Test.** `BillingPageTest.checkChangesOfSite`.
