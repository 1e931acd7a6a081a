Superseded: the added rules and the step are gone, and [the raise of a stopped cluster warns instead](../old-releases.md).

# The step for a renamed bucket left corrections undone if old points expired

**Found by.** An independent test of [f37b2e9e](upgrade_step_undoes_correction.md), from 0.4.0.

**How it showed.** The bucket was as old as its retention. The first import wrote over the corrections, and exited with 1 for the points that had just expired. So the second, which puts the corrections back, never ran.

**Fix.** The step has one import, of a file that ends in the corrections. It says that points past their retention are no failure.

**Test.** `RenamedBucketStepTest.itDoesSoThoughAnOldPointHasExpiredSinceTheExport`, which failed on the earlier text. The finder's script now keeps the correction, but still says `BUG`, since it wants exit code 0.
`import` exits with 1 whenever it leaves a point out, and that stays.
