# A name beside its escaped form failed Prometheus 2's rule

Found by an independent test of the fix for [escaped_names_doubled_or_hidden](escaped_names_doubled_or_hidden.md), which caused it. It was never released.

**How it showed.** A series was stored with `feeder-id`, and later with `U__feeder_2d_id`. Prometheus 2 got two series with the same labels, and its comparison failed.

**Cause.** Both names are sent as one, but their series were not joined.

**Fix.** They are joined. Where both have a sample in one millisecond, one of the two is sent.

**Test.** `EvaluatorsTest.whatPrometheus2WritesBackKeepsItsEscapedNames`.
