Superseded by [one rule that goes by timestamps](../ha-pairs-by-timestamps.md).

# Open: two samples of a gauge can be hidden at a change of replica

**Found by** reading, and then shown on real processes. A tank fills by 1 a scrape, a dies at 109, and b's probe reads 3 lower. b's 107 and 108 are hidden, so 18 of 20 scrapes show.

**Cause.** `ReplicaChoice.runsBackwards` passes over samples that would make a counter fall when clocks are up to two intervals apart.

**No rule can be right for both.** Take scrapes of 15 s, and a that ends with 107, 108, 109. b then sends 108, 109, 110.

- It may be a counter, with b's clock 30 s ahead. Then 108 must be hidden, or an export, a graph and a subquery [show a reset](pair_fakes_reset_within_skew.md).
- It may be a tank whose second probe reads 2 lower, with clocks that agree. Then 108 is a reading, and must show.

The samples are the same. Only [functions of counters](pair_skew_fakes_reset.md) say which it is, and no function says that it reads a gauge. The guess stays, since a false reset adds the counter's whole value to an increase,
and a hidden sample leaves the reading before it in force for two more scrapes.
