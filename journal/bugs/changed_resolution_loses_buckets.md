# Two changes of resolution hid two thirds of a sum

Found by an independent test of 0.7.0.

**How it showed.** A rule went from 10m to 1h to 15m. The sum of 360 readings became 120.

**Cause.** The settings forgot 10m once 1h had replaced it, though files still had such buckets. A rewrite joined them into quarters. A quarter's first point then lay before its start, and the reader skipped it.

**Fix.** A resolution counts until its points expire, so the last change is refused (3c821fd4). A rewrite joins only buckets that nest, and the reader takes a first point up to one bucket early (8c21691e). The loss was thought to be final, but every column was still stored.

**Test.** `RollupChangesTest.aResolutionCountsThoughACoarserOneHasReplacedIt`, and in `WholeBucketsTest`, `bucketsWaitForAResolutionThatIsAMultipleOfTheirs` and `aBucketThatWasJoinedAcrossItsStartStillCounts`. All fail without the fix.

**Cost.** The settings do not hear when the last 10m bucket has become 1h, so 15m stays refused after that.

**Not repaired.** In what 0.7.0 joined so, a window of one quarter is an estimate with no warning. Half hours are exact.
