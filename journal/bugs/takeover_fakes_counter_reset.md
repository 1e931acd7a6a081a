# A takeover faked a counter reset

Found by an independent test of the clients and connectors.

**How it showed.** With 3 s of skew, `rate` was 6,099 for 1.

**Cause.** The fill overlapped the dead replica's last samples, so the two replicas' readings interleaved.

**Fix** (e830f3ce). Both replicas are stored, and [reads choose between them](../ha-pairs-at-read-time.md). That page has the cost, and what is left.

**Test.** `PairReadsTest.aChangeOfReplicaFakesNoResetThoughTheirClocksDiffer`. The script holds, with and without its control.
