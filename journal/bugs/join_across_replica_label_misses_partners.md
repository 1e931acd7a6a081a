# A join missed partners from before the replica label

**Found by** an independent test. It gave 3 series of 20.

**Cause.** Storage nodes joined, though old and new are in different regions. The gateway sought old series only in selectors that named the label.

**Fix** (b0ce3481). It seeks them in all of the query's selectors.

**Test.** `PairToolsTest.aCopyFindsItsPartnerFromBeforeTheLabel`.
