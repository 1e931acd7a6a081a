Superseded by [one rule that goes by timestamps](../ha-pairs-by-timestamps.md).

# The purge of a pair's twins merged files across a lapse

Found by an independent test of [lapses](known_longer_retention_shows_gaps.md) (9ab0ddd1). After a purge, a sum gave 100 for 200, in a series that no delete named.

**Cause.** If the oldest group with twins is all that a tombstone covers, `TwinPurge` takes the next group with it: a rewrite that left no file would end the tombstone before its voids were found.
The outputs have the highest number of the inputs, so the older group's leftovers came out from under the lapse. No other rewrite joins groups of different numbers.

**Fix** (288f7342). Where the number changes, `FileStore.nextRewrite` first tries the older files' rewrite in memory. If a point is left, they are rewritten alone and the tombstone lives on.
If none is, the groups are joined as before, and nothing from before the lapse gets the new number.

Never joining them would leave voids, and so labels, after the purge. The lowest number would hide backfills.

**Tests.** `RetentionGapsTest.aPurgeOfTwinsOnBothSidesOfALapseUncoversNoLeftovers`, seen to fail without the fix. `TwinPurgeTest` has both outcomes.

**Cost.** In that case alone, up to one output file is merged twice.
