# A restored cluster stored a resent OTLP request twice

Found by an independent test of restores. Ten orders added up to 20, in two series with different `otel_resource`.

**Cause.** The key of command lines' digests was the cluster's id, and a restore draws a new one.

**Fix.** The key is [a setting](greeting_gives_key_of_command_digests.md), which a restore carries. For a backup without one, the restore sets it to the original's id. It costs nothing.

**Left.** An import into another cluster does not bring the key, so live senders begin new series there.

**Test.** `OtlpNamesTest.aProcessKeepsItsSeriesThroughAFinalizeAndARestore`, on a cluster that 0.9.0 made.
