# A remote read kept a core busy, and could not be stopped

**Found by** an independent test of the limits of reads. 0.9.0 has it.

**How it showed.** With six escaped names and 25,000 short matchers it ran on after its timeout, its client's leaving and an operator's stop.

**Cause.** Each matcher copied the texts of all 64 selectors, before any budget was asked.

**Fix.** Decoding keeps each matcher's cases, and adds up the length that the selectors would have. Each selector is then built once, charged first, and the budget is checked between them.

**Cost.** A request's selectors may take 1 MiB together. Prometheus sends one query at a time.

**Test.** `ReadFuzzTest.escapedNamesDoNotMultiplyALongRemoteRead`.

An independent check ran the script again, and it held.
