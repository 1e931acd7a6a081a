# Any delete dropped a standby's samples

Found by the journal or the manual, which admitted it; an independent test then showed it on real processes.

**How it showed.** A sample that only the standby had sent got 204, and was gone after a delete of another series.

**Cause.** Every delete cleared the whole reserve.

**Fix** (e830f3ce). Both replicas are stored, and [reads choose between them](../ha-pairs-at-read-time.md). That page has the cost, and what is left.

**Test.** `PairReadsTest.eachScrapeThatEitherTookShowsOnce`, `ReplicasTest` and the simulator's `PairsTest`. The script holds, with and without its control.
