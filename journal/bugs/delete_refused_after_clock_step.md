# A delete was refused as a late copy after a controller's clock was ahead

What happens after a takeover is superseded by [changes-run-once.md](../changes-run-once.md).

Found by an independent test of 9f422525. No release had it.

**How it showed.** A controller whose clock was 120 s ahead recorded a delete. Under its successor, the same delete on a kept-alive connection got 503 at 6 tries of 6.

**Cause.** `Rivals` took a stored start in the future as "just now", at every try.

**Fix** (8b5507fa). An earlier controller's delete was stored before this one claimed the settings, so it is at least that old, by ticks. That costs nothing.

**Test.** `LateChangesTest.aDeleteOfAControllerWhoseClockWasAheadIsNoYoungerThanTheTakeover`, which failed without the fix. Its first two forms passed without it: the gateway repeated the unanswered
delete to the successor, which then knew its age. Its caller now leaves first.

**What is left,** by reading. A connection that has been silent since before the takeover can get one 503. If the earlier clock was behind, its delete seems older than it is, and a late copy may pass.
