# A copy through a gateway of 0.4.0 was not exact

Found by an independent test.

**How it showed.** During an upgrade, `skerry export` reached a gateway of 0.4.0. It and `import` exited with 0, and the copy had lost one of two points in a millisecond.
The other way round, such a gateway stored the exact form of NaN as text.

**Cause.** 0.4.0 ignores `exact=true`, and nothing in an answer confirms it.

**Fix** (a6399dd2). `export` of JSON lines, `import` and `restore --match` first ask for a path that 0.4.0 lacks, and stop with the cause if the gateway does not know it.
A header that confirms `exact` would have refused gateways of 0.5.0 too, which are exact.

**Test.** `CommandFilesTest.noCopyGoesThroughAGatewayThatWouldChangeItsPoints`, which failed with the fix taken out. The line in `restore --match` has none.

**Cost.** One more request. `import` refuses a gateway of 0.4.0 for any file.

**What is left,** by reading. A load balancer over gateways of both releases can send the question to one and the copy to another.
