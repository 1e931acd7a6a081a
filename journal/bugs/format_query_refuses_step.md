# `format_query` refused `step()`

Found by an independent test of the manual.

**How it showed.** The queries of billing.md got 400.

**Cause.** The tree had durations only as numbers.

**Fix.** It keeps the text of a duration that has `step()` or `range()`.

**Cost.** None. `parse_query` still refuses them, since its tree has numbers.

**Test.** `PrinterTest` and `InAndOutTest`.

An independent check found `PrinterTest` as strict: the refusal is still asserted for `parse_query`, which alone keeps it, and two rows assert the new text.
