# A restart lost both copies when senders were ahead of the clock

Found by the journal or the manual, which admitted it; an independent test then showed it on real processes.

**How it showed.** Each replica got 204 for a scrape that was stored from neither.

**Cause.** A restarted gateway's horizon was at most its own clock.

**Fix** (e830f3ce). Both replicas are stored, and [reads choose between them](../ha-pairs-at-read-time.md). That page has the cost, and what is left.

**Test.** `PairReadsTest.eachScrapeThatEitherTookShowsOnce`, `ReplicasTest` and the simulator's `PairsTest`. The script holds, with and without its control.
