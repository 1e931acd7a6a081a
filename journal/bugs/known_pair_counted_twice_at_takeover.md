# A takeover counted one scrape twice

Found by the journal or the manual, which admitted it; an independent test then showed it on real processes.

**How it showed.** Eight scrapes gave more than eight samples.

**Cause.** The fill wrote every kept sample after the dead replica's last, even one of the same scrape.

**Fix** (e830f3ce). Both replicas are stored, and [reads choose between them](../ha-pairs-at-read-time.md). That page has the cost, and what is left.

**Test.** `PairReadsTest.eachScrapeThatEitherTookShowsOnce`, `ReplicasTest` and the simulator's `PairsTest`. The script holds, with and without its control.
