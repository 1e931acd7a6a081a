# An increase lacked the newest scrape just after a restart

**Found by** an independent test of [the fix for quick restarts](skewed_double_restart_counts_twice.md). The first replica ended at 67, and the other went on with 67, 20 and 320. The increase was 37, where the exported samples gave 342.

**Cause.** A gap's first points take the values around a reset that was stamped just before it. That loses nothing if another point follows, but in a gap that had just opened none did.

**Fix.** They do so only if one follows. Until then they keep their own values, as in an export.

**Not chosen.** Passing over a peak that is no higher than the first replica's last value. With 68 for a peak, the same scrape would be lost.

**Test.** `ReplicaChoiceTest.theNewestSampleKeepsItsValueJustAfterARestart`.
