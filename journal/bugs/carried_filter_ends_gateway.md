# A matcher that was carried to every selector ended a gateway

**Found by** an independent test of 0.7.0. One selector with a list of 32 KB was added to 14,400 others. The gateway ran out of heap in 2 s.

**Cause.** Selectors share a carried matcher, but each has its text in the coded plan. That plan, of nearly 2 GB, was coded before its size was checked.

**Fix** (27b0bd71). A fragment is charged for coding its matchers, and their lengths are checked against the limit of 8 MiB before anything is coded. The limit alone would not bound many such queries at once.

**Cost.** A matcher counts three times its length toward the query's memory, for each selector that has it.

**Test.** `QueryChargesTest.aMatcherThatIsCarriedToEachSelector`, which fails without the fix.
