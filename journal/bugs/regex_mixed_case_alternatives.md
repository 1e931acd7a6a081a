# Alternatives took each other's case

Found by an independent test of reads.

**How it showed.** `L[23]|[Ll]1` missed `l1`, and `[Ll]1|L[23]` took `l2`. Deletes matched alike.

**Cause.** RE2/J 1.8 merges the common starts of alternatives, and compares them without their case flags.

**Fix** (f3d2cc9d). RE2/J is replaced by [the engine](regex_kills_storage_nodes.md), which does not merge alternatives.

**Tests.** `MatcherTest.alternativesKeepTheirOwnCase`, which failed without the fix, and `MatcherAgainstJdkTest`.

**Cost.** Merging could have sped up long lists. One of 600 random alternatives took 270 µs a value with either engine. Lists with long common starts were not measured.
