# A silence of under 2 minutes was never filled

Found by the journal or the manual, which admitted it; an independent test then showed it on real processes.

**How it showed.** The other replica's backlog for it got 204 and was dropped.

**Cause.** The election opened a hole only from 2 minutes on.

**Fix** (e830f3ce). Both replicas are stored, and [reads choose between them](../ha-pairs-at-read-time.md). That page has the cost, and what is left.

**Test.** `PairReadsTest.eachScrapeThatEitherTookShowsOnce`, `ReplicasTest` and the simulator's `PairsTest`. The script holds, with and without its control.
