# Open: a twin in a missing file outlives its delete

**Found by** an independent test of the fixes for HA pairs. 0.7.0 has it too.

**Cause.** The [search](pair_twin_uncovered.md) tries a damaged file once. Waiting would stop every later erasure behind a file that may never return, so it was set aside on paper.
