# Skew lowered an increase across a reset in a gap

**Found by** an independent test. It was 223 for 300.

**Cause.** The second replica had stamped its last samples before the reset beyond the first's gap.

**Fix** (457a3410). For functions of counters, the gap's outermost sample takes that peak's value, if the copy rose to it from the gap's first value within the gap's length.

**Test.** That of [the doubled reset](pair_skewed_reset_counts_twice.md).
