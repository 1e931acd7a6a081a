# Open: a failover lifts the limit on new series

Found by an independent test of limits in 0.7.0.

**How it showed.** A write during a failover stored 5,100 series under a limit of 100.

**Cause.** The gateway asks once, and never the new leader. Rows that nobody has judged pass. That is the finder's reading.

**Test.** The script `failover_lifts_series_limit`, which is expected to fail.

**Not yet tried.** It should ask again when the route changes.
