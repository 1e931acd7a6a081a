# A late copy of a delete ran again after 65,536 others

**Found by** an independent test of deletes of 0.9.0.

**How it showed.** 65,540 other deletes took about a minute. The late copy then got 204, and took a point that was written after the first.

**Cause.** `StoredCalls` dropped the oldest key at 65,536, however young.

**Fix.** [The audit remembers each delete](../deletes-in-the-audit.md), which has the options and the cost.

**Test.** `RequestIdsTest.noDeleteIsForgottenWhateverTheClockSaysAndHoweverManyFollow`, and `beforeTheFinalizeADeleteIsRefusedRatherThanAnotherForgotten`.

An independent check found the two replaced tests of `RequestIdsTest` stricter: they asserted that keys are forgotten, and now that none is. An independent test sent copies at each step of an upgrade from 0.9.0, with a controller rolled back, and in a restored cluster. All 57 checks held. [A damaged page](damaged_audit_page_lets_delete_run_again.md) did not.
