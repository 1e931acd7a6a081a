# The finalize faked a reset in a pair

**Found by** an independent test of HA pairs and the upgrade. An increase of 310 became 1,550.

**Cause.** The settlement stores a sample that came late to a correction as a void, whereas joined reads had used its value. `Skew` stopped at that void.

**Fix.** Reads see such samples as the settlement stores them, and [voids no longer bear on `Skew`](../corrections-and-skew.md). What 0.9.0 has settled reads right again, but buckets that it made of such a series keep the false reset.

**Cost.** A counter's read copies each replica's samples once more, if the series has points without the label.

**What failed.** Only leaving voids out, which faked other resets beside a restart.

**Tests.** `ReplicaChoiceTest.aVoidOfTheSecondReplicaFakesNoReset`, `aCorrectionThatKeepsTheValueChangesNothingAtAnySkew` and `LastingAnswersTest`.

An independent check found the adapted script as strict: it only passes through a finalized 0.9.0, and its verdict is unchanged. The settlement is now that of 0.9.0, so only `LastingAnswersTest` tries this release's own.
