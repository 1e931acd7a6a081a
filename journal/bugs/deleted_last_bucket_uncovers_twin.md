# Open: deleting the last rolled-up bucket uncovers a twin

**Found by** an independent test of the fixes for HA pairs. 0.7.0 has it too.

**Likely cause.** The [search](pair_twin_uncovered.md) sees only raw copies, and the sample that hid the twin is in the bucket. No fix was tried.
