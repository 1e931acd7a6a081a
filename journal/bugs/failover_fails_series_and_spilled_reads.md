# Open: a failover fails large listings and spilled queries

Found by an independent test of queries in 0.7.0.

**How it showed.** A storage node was killed during a listing of 60,000 series. It got 503 after 10 s, though the regions were back within one.

**Cause.** Both reads stream, and a half-delivered region is not asked for again, even if the client has been sent nothing. That is the finder's reading.

**Test.** The script `failover_fails_series_and_spilled_reads`, which is expected to fail.

**Not yet tried.** A listing could ask again, since it gathers into a set. A query could empty its spool and restart.
