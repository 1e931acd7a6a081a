# `^` held after any character outside ASCII

Found by an independent test of reads.

**How it showed.** `tags=~".*(^|,)st(,|$).*"` selected `öst`. A sum was 103 instead of 3, and a delete took the series.

**Cause.** RE2/J 1.8 misjudges the place after a multi-byte character when it is given UTF-8, as selectors gave it. Our property test gave its reference UTF-8 too, so both sides were wrong alike.

**Fix** (f3d2cc9d). RE2/J is replaced: see [the engine](regex_kills_storage_nodes.md). Series that a pending delete took by this mistake show again, unless their files were already rewritten.

**Tests.** `MatcherTest.anAnchorDoesNotHoldAfterACharacterOutsideAscii` and `MatcherAgainstJdkTest`. Both failed without the fix.

**Cost.** None beyond the engine's.
