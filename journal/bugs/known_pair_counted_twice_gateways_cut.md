# A pair was counted twice while gateways were cut apart

Found by the journal or the manual, which admitted it; an independent test then showed it on real processes.

**How it showed.** Sums over that time stayed doubled after the cut had healed.

**Cause.** A gateway out of touch stored both copies in one series, with nothing to tell them apart.

**Fix** (e830f3ce). Both replicas are stored, and [reads choose between them](../ha-pairs-at-read-time.md). That page has the cost, and what is left.

**Test.** `PairReadsTest.eachScrapeThatEitherTookShowsOnce`, `ReplicasTest` and the simulator's `PairsTest`. The script holds, with and without its control.
