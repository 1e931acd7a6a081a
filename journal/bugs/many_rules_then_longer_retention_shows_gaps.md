# Nine shortenings in one grace made retention forget what it had dropped

Found by an independent test of [lapses](known_longer_retention_shows_gaps.md), and in 0.5.0 too. A longer period then showed 100 for 200, with no warning.

**Cause.** Past eight replaced policies, files keep everything until the grace has passed. A lengthening took that for the most that was ever dropped.

**Fix** (76615174). Any change after which files keep more records a lapse. **Test.** `RetentionTest.whatWasDroppedIsRememberedThroughAnyNumberOfShorterPeriodsInOneGrace`, seen to fail without it. **Cost.** One more lapse.
