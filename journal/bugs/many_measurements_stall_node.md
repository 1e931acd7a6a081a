# One request with a million measurements stalled a node for minutes

**Found by** an independent test of large writes. 0.9.0 has it.

**How it showed.** A request of 28 MB had 1.2M measurements such as `h1f_a`. Its buffer took 1,221 MiB of a budget of 256, and its flush ran for 152 s. Meanwhile every write to the node got 503.

**Cause.** Each schema takes about a kilobyte, and an entry is applied whole. Past 32,768 measurements every name is in doubt, and `Naming` passed over all of the buffer's schemas for each 2 MiB of questions.

**Fix.** A request may have 100,000 different sets of fields, with 500,000 names in them. Past that it gets 413. A flush's questions may take a quarter of the buffer's size, so it makes a few passes whatever that size is. That also serves entries which 0.9.0 has logged.

**Tried.** With 2M names, the worst request took 433 MiB, and a light writer was refused for 28 s.

**Cost.** A new refusal. Agents send a few thousand lines at a time, and `skerry import` at most 10,000.

**Test.** `LineProtocolTest.aRequestHasOnlySoManyDifferentSetsOfFields` and `ManyFieldSetsTest.namesInDoubtAreDecidedInAFewPassesOverTheBuffer`.

An independent check had the real 0.9.0 log the 1.2M measurements, and replayed that entry with the fix. The node lived, and all 1.2M points read back right. The entry took 1,277 MiB of buffer, and a light writer was refused for 28 s, once.
