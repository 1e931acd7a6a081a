# A subquery saw the two sides of `or` as two series

**Found by.** An independent test of real clients, on real processes.

**How it showed.** `avg_over_time((sum(rate(x[1m])) or vector(0))[1h:1m])` gave the series `{}` twice, as 1 and 0, where Prometheus gives 0.5167.
`min_over_time(…) > 0` fired, and `last_over_time` got 422.

**Cause.** A row is known by its labels and by a mark that its name is due to go. Aggregations set the mark on rows with no name, so `or` kept two rows
with equal labels. A later function marked both, and nothing joined them.

**Fix.** 0d5513ab. A `Row` without a name never has the mark. And before the gateway runs a stage that drops names, it marks the rows and joins those that are then equal.
The second part is for `g > 0 or -g > 0`, where both sides have a name.

**Test.** `AnswersTest.aSubquerySeesBothSidesOfOrAsOneSeries`, plainly and pushed down. It fails without the fix.

**Cost.** One hash table for each such stage on the gateway. Not measured.

**Not chosen.** Joining by labels alone in `or`. `g > 0 or -g` would become one series, where a default Prometheus gives `g` and `{}`.

**A wrong guess.** The first test of the named case used `sum(changes(…))`, whose halves happened to add up to the right answer. It now uses an average.
