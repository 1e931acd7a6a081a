# Skew of over two intervals faked a counter's reset

**Found by** an independent test of [e830f3ce](../ha-pairs-at-read-time.md). Scrapes came every second, b's clock was 5 s ahead, and a missed one scrape. A rate of 1 read as 20,410.

**Cause.** b's sample fills the gap with a value from 5 s earlier. The check for that looks only two samples away.

**The first attempt** (0b6a381d) passed over such samples in every read. It [hid two minutes of a plain gauge](pair_blip_hides_other_replica.md), and b64c668e took it out. A proof followed that no rule can be right for both,
since a store knows neither the clocks nor the type.

**What the proof missed.** The query knows the type. Whoever asks for `rate`, `irate`, `increase` or `resets` has said that the series is a counter.

**Fix** (0a56e541). A storage node marks the scans of those four functions, and only they use the wider rule (`Skew`). It reaches 128 samples or 32 minutes. The node already has the function in its task, so no message changed.

**Tests.** `PairReadsTest.clocksThatAreManyIntervalsApartFakeNoReset` is back, with its checks of the last scrape and of lost scrapes, and now with 15 minutes of skew and short ranges too. It failed with the rule turned off.
`aReaderOfCountersSeesARealResetInAGap` guards the other side, and `ScanUseTest` the choice of functions. The script holds with and without its control.

**Cost.** Such a scan holds 132 samples beside its range in place of 4. After a change of replica it can have no value for as long as the skew. Replicas that each have a counter of their own under the same labels look
like skewed clocks, if one reaches the other's value within 128 samples: they get that gap, where they got a spike.

**What is left.** [Other reads](pair_skew_lowers_raw_counter.md), and skew beyond the reach.
