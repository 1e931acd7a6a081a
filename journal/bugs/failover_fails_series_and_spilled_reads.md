# A failover failed large listings and spilled queries

Found by an independent test of queries in 0.7.0.

**How it showed.** A storage node was killed during a listing of 60,000 series. It got 503 after 10 s, though the regions were back within one.

**Cause.** Both reads stream, as exports do, and a stream failed once a half-delivered region was lost. But their client had been sent nothing.
`status/tsdb`, `locate` and a removal's count of points had the same mistake.

**Fix.** Such a read drops what it has gathered and starts over, up to three times. The answer still has one snapshot of each region.

**Not chosen.** Asking again for the one region, or resuming after its last series. A listing would then mix two snapshots, and a query's aggregates mix regions within a chunk.

**A wrong start.** The first version started over at each broken connection. In the simulator a lossy link used up the three tries on scans that would have gone on.
It now does so when the node says that it has lost the scan, is silent for a second while its region has another leader, or is silent for 10 s.

**Test.** `ClusterReadTest.aGatheredReadThatLosesANodeInsideARegionStartsOver`, seen to fail without the fix.

**Cost.** The work so far is done again, on every node.
