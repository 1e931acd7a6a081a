# Minutes and hours landed in 1970

Found by an independent test of 0.9.0. The present in minutes or hours, with no `precision`, got 204 and lay in the first second of 1970.

**Cause.** Every number under 10^8 passed for nanoseconds.

**Fix.** A number that would be from 2001 to 2060 in minutes or hours gets 400. That leaves out 1,000,000 and most other numbers of examples. JSON lines had the same hole. There a line is refused only if all its times look so, since made-up data often counts milliseconds from 0.

**Test.** `LineProtocolTest.aCoarserTimestampIsRefusedUnlessThePrecisionIsGiven` and `JsonLinesTest.aLineWhoseTimesAllLookLikeMinutesOrHoursNeedsAPrecision`.

An independent check found that the fix [refused exact exports and pieces of long lines](early_times_refused_on_import.md), which is mended.
