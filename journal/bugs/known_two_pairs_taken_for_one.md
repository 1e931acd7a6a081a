# Two pairs were taken for one

Found by the journal or the manual, which admitted it; an independent test then showed it on real processes.

**How it showed.** Of two pairs with the same target, one got 204 and was dropped whole.

**Cause.** A superset of shared labels counted as the same pair.

**Fix** (e830f3ce). Both replicas are stored, and [reads choose between them](../ha-pairs-at-read-time.md). That page has the cost, and what is left.

**Test.** `PairReadsTest.eachScrapeThatEitherTookShowsOnce`, `ReplicasTest` and the simulator's `PairsTest`. The script holds, with and without its control.
