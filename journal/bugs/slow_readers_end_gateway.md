# Slow readers ended a gateway

An independent test found it. About 1,350 clients that were slow to read a 250 KB answer made a default gateway exit, out of direct memory.

**Cause.** Answers waited in network buffers for up to 30 s, also after their queries had ended, and nothing counted them.

**Fix** (fa3b3331). `AnswerBudget` counts what each socket has not taken, above TLS and for every kind of answer. Past 128 MiB it closes the
connections that have waited longest. Also, an unfinished line or TLS record is copied out of the read buffer, which it used to keep whole.
That needed a decoder of our own in place of `HttpServerCodec`, which is final.

**Tests.** `SlowReadersTest` was seen to fail without the budget. `LeftoversTest` was run only with the fix. The script holds, with and
without its control. It was not run over TLS.

**Cost.** Of the script's 3,000 slow readers, 2,444 have their answers broken off. The cost in speed was not measured.

**Left.** Chunks on their way from a query's thread to the socket's are not counted.
