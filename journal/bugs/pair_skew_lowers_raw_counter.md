Fixed in 0.9.0, with [the fixed rank](../rank-of-copies.md).

Superseded by [one rule that goes by timestamps](../ha-pairs-by-timestamps.md).

# Under wide skew, an export or a subquery shows a counter fall

**Found by** the work on [pair_skew_fakes_reset](pair_skew_fakes_reset.md), as what is left of it. With the same samples, `rate(x[50s:1s])` gave 20,410 for 1, and the export fell.

**No rule can be right for a read that does not name the type.** Take scrapes of 15 s. a sends 0, 0, 0, 1 and dies. b sends 0 throughout, and 1 from seven scrapes later.

- It may be a counter that rose once, with b's clock 105 s ahead. Then b's seven zeros must be hidden, or they fake a reset.
- It may be an alarm that blipped for a alone and later went off, with clocks that agree. Then they are acknowledged readings, and must show.

The samples are the same and the right answers differ. A name does not settle it: Telegraf's `mem_total` is a gauge, and its `net_bytes_recv` a counter. A subquery of a bare selector could pass its function's word
on, which was not built. One of an expression could not, since its parts may be gauges.

**What helps.** Clocks within two scrape intervals of each other.

**Two histories.** a has 29 at 29 s and 31 at 31 s, and b has 25 at 30 s, always five less than a. Either that is a counter and b's clock is 5 s ahead, so the 25 must not show; or it is a gauge that b reads lower, and the 25 is its only sample of that scrape.

**The subquery of a bare selector is still untried,** for lack of time. `Pipeline.use` can see the function in its first stage, so no message need change. But a read of counters does not delay stale markers as a read of instants does. It needs a use that does both, also for the rollups of counters.
