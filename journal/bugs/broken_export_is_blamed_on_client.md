# The log blamed a broken export on its client

**Found by** an independent test of exports. 0.9.0 has it.

**How it showed.** About half of the exports that failed were logged and counted as "the client left".

**Cause.** The response was closed before the failure was explained. Closing it broke the connection, which set the cause.

**Fix.** The failure is explained first, and a read's first cause stands.

**Cost.** None.

**Test.** `ExportLimitsTest.aFailureIsNotBlamedOnTheClient`.

An independent check ran the script again, and it held.
