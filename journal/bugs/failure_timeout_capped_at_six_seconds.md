# A `--failure-timeout` over 6 s had no effect

**Found by.** An independent test of the operator's tools. 0.5.0 has it.

**How it showed.** With 30 s, a paused node was down after 6 s, as one that "does not hear the controller".

**Cause.** The rule for a node that is heard and takes in no orders also met silent nodes.

**Fix** (033db0d8). That rule waits at least as long as the one for silence.

**Test.** `FailoverTest.waitsOutALongFailureTimeout`, which failed without the fix. The script holds.

**Cost.** With such a timeout, a deaf node is given up as late as a silent one. The default is unchanged.

**What it left.** When most nodes fell silent together, the fivefold wait still ended at the longer of 6 s and the timeout. That is [now fixed](mass_silence_ends_at_one_timeout.md).
