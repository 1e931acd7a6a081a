# Deltas of several workers replaced each other

Found by an independent test of the manual's caveats. Four workers without `service.instance.id` each sent a delta of 10, with one end and different starts. The sum was 10.

**Cause.** A delta was stored at its end, and the last write wins.

**Fix.** From the finalize, a delta without an instance that ends on a whole millisecond is moved back by its length modulo 999,983 ns. Lengths that differ by whole milliseconds or seconds give different times, and a resend gives the same one.
It stays in its millisecond, and windows and rollups are open on the left, so it stays in those too. A step of the clock, whose end is a multiple of its length, keeps its time.

**Not chosen.** A hash of the start: among 100 workers two would meet in one interval of 200. A spelling for each start would make a series for each point. Refusing deltas without an instance would stop senders that have one writer.

**What remains.** Workers that all report steps of the clock still replace each other. If they report the same step, no fix exists: with equal values their requests are equal byte for byte, and the sum must be 20 if they are two workers and 10 if one is a resend.

**Cost.** Such a delta shows up to 1 ms before the time that was sent. One that is sent before the finalize and again after it counts twice.

**Test.** `OtlpTest.deltasThatEndTogetherGetTheirOwnTimesUnlessTheirWritersAreToldApart`.
