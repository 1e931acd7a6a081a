# A plain `up` could not start a second time

**Found by.** An independent test of the operator's tools. [16d425b9](up_forgets_layout_in_power_loss.md) caused it, and it was never released.

**How it showed.** The README's `bin/skerry up` ended with "layout.properties is empty" at its second start, also on a directory of 0.5.0.

**Cause.** `up` saves only the options that it was given, so that file had a comment and no keys. The check for a file that a loss of power had emptied asked for keys.
No test started a plain `up` twice: each gave counts of nodes, to be quick.

**Fix** (a0a76916). Only a file of no bytes is refused. Saving the default counts would not have helped 0.5.0's files.

**Test.** `CommandFilesTest.upTakesTheLayoutOfAStartThatWasGivenNoOption`, which failed without the fix. The script holds.

**Cost.** None.
