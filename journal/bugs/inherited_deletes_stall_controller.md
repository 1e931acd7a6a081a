# A controller that took over beside large deletes answered nothing for minutes

Found by an independent test of overload.

**How it showed.** With 150 deletes of 900 selectors waiting, a new controller gave no answer for over 150 s.

**Cause.** For each call, and each resend of it, it decoded all the deletes and request ids that it had inherited. The resends came faster than that.

**Fix.** `Inheritance` holds the four facts that are asked, and is made once.

**Test.** `RemovalLimitsTest.aNewControllerDoesNotDecodeAllWaitingDeletesForEachOne` counts the bytes allocated. The first second after the takeover took 442 MB before the fix, and 125 MB after it.

**A wrong guess.** The test first looked at later seconds, and passed without the fix. Work takes no time in the simulator, so the resends never pile up there.
