# Open: two restarts under skew count wrongly

**Found by** an independent test of the fixes for HA pairs. 0.7.0 has it too.

**Likely cause.** [Resets are matched](pair_skewed_reset_counts_twice.md) with the nearest in time, which is the wrong one if they are nearer to each other than the clocks are. No fix was tried.
