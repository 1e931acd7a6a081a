# Escaped names were escaped again

Found by an independent test of [the fix for dashed tags](dashed_tag_ends_prometheus_alerts.md), which caused it. It was never released.

**How it showed.** Prometheus 2 recorded a series with an escaped name, and wrote it back. Its next read got that name escaped twice, beside its own copy, so sums doubled. A stored name that began with `U__` could not be selected.

**Cause.** To keep any two names apart, the fix escaped names that looked escaped. But the series that comes back is meant to be the same one.

**Fix.** A valid name is never changed. A matcher on an escaped name reaches both stored forms, as two selectors that no series can match together.

**Test.** `EvaluatorsTest.whatPrometheus2WritesBackKeepsItsEscapedNames`.
