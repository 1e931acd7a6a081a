# A restore left out texts that still showed

Found by an independent test of the fix for [restore_match_refused_for_rollups](restore_match_refused_for_rollups.md). No release had it.

**How it showed.** A rollup rule was in its grace, and 60 texts were deleted. `restore --match` brought back none, and exited with 0.

**Cause.** d947548c left texts out at every time that a rule covers, though they are dropped only after the grace.

**Fix** (59dbb052). That part is undone. Texts that a rollup did drop have [another fix](restore_revives_dropped_texts.md).

**Test.** `MatchRestoreTest.textsInARollupsGraceComeBack`. It was written later, and not run on d947548c.
