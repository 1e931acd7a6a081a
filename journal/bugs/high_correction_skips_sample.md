# A high correction made `increase` skip a pair's sample

**Found by** an independent reading of the fixes to pairs, and then shown on real processes.

**How it showed.** A counter's sample beside a change of replica was corrected to more than the next ones. An export showed the fall, but `increase` and `resets` passed over those samples. Anywhere else they count it as a reset.

**Cause.** Points with no mark were judged as a third replica, whose clock might differ.

**Fix.** A correction has the clock of the replica whose sample it replaced. If all of that replica's samples around it fit the other's with no skew, the fall stands. A void no longer counts against a fit.

**What we did not do.** Never judging against corrections would let a sound one at a gap's edge fake a reset under skew.

**Tests.** `ReplicaChoiceTest.aCorrectionThatIsOutOfOrderHidesNoSampleOfACounter` fails without the fix. `aCorrectionAtTheEdgeOfAGapFakesNoResetUnderSkew` guards the other side.
