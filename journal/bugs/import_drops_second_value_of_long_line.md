# An import dropped one of two values in a long line

Found by an independent test of 0.9.0. `skerry import` took a line of 600,001 points, of which the first and last had one time. It exited with 0, and 600,000 were stored.

**Cause.** The command cuts lines, and kept only equal neighbours together. The gateway never saw both values in one line. A short line could be cut too, at the end of a request.

**Fix.** The command looks before it sends any of a line, and leaves the line out whole. Rising times cost one more pass over them. Other lines take a hash table of 32 bytes a point, in a temporary file past 16 MiB. The rule that kept neighbours together is gone.

**Test.** `SeriesReaderTest.aTimestampWithTwoValuesIsFoundHoweverFarApartTheyAre`.
