# One NaN was taken for "no point"

Found by an independent test of values. Remote write of the NaN `0x7ff00000766f6964` got 204. No read showed it, and it hid the point that it replaced.

**Cause.** Files use those bits for a void, and remote write and OTLP passed a sender's bits on unchanged. Lines and JSON cannot spell them.

**Fix.** Both go through `Values.putSentBits`, which makes it the ordinary NaN.

**Cost.** That NaN's payload is not kept.

**Test.** `RemoteWriteTest.theNaNThatStandsForNoPointBecomesAnOrdinaryOne`.
