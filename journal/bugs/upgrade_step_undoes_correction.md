Superseded: the added rules and the step are gone, and [the raise of a stopped cluster warns instead](../old-releases.md).

# The step for a renamed bucket undid corrections made since the upgrade

**Found by.** An independent test of upgrades, which followed the changelog to the letter.

**How it showed.** A sender wrote 1 under 0.4.0, and corrected it to 2 through a new gateway, which stored it under the new name. The step imported 1 over it.

**Cause.** An import is an ordinary write, and the step cannot run before the gateways are upgraded.

**Fix** (f37b2e9e). The step first exports what the new name has, and imports that last, now [in the same import](upgrade_step_stops_at_retention.md).

**Test.** `RenamedBucketStepTest.itKeepsWhatWasCorrectedSinceTheUpgrade` runs the changelog's own text, and failed on the old. The script holds.

**What is left.** A correction that is made while the step runs is overwritten, as by any import. The step says to make none. An import that spares stored points would be a new feature.
