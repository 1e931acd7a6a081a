# A store outage and a restart lost both copies

Found by the journal or the manual, which admitted it; an independent test then showed it on real processes.

**How it showed.** Each replica got 204 for a scrape that was stored from neither.

**Cause.** No 204 waited for the horizon's note, and the next start trusted a stale one.

**Fix** (e830f3ce). Both replicas are stored, and [reads choose between them](../ha-pairs-at-read-time.md). That page has the cost, and what is left.

**Test.** `PairReadsTest.eachScrapeThatEitherTookShowsOnce`, `ReplicasTest` and the simulator's `PairsTest`. The script holds, with and without its control.
