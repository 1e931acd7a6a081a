# A delta that was resent across the finalize counted twice

Shown by an independent test of the [fix for deltas](otlp_deltas_overwrite.md) (39ae50c4), which caused it. No release had it.

**Cause.** Its stored time depended on the format level.

**Fix, cost and test** are those of [the moved delta](moved_delta_escapes_its_time.md).
