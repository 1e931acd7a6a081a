# A deleted reading came back from the other replica

**Found by** an independent test. It showed 2 s later.

**Cause.** The twin lay outside the range, and filled the new gap. [No reader can mend that](pair_delete_uncovers_twin.md).

**Fix** (8c93e8bd). In a cluster that has had a replica label, a delete with a bound takes the way of a delete by replica: the compactor rewrites the files without the twins, and the same manifest gains the tombstone. Unlike 0.6.0 it stores no void, so purges need no search, and restores share the code.

**What failed.** At first a twin was whatever was hidden before and showed after. An independent test of the fixes for HA pairs showed that this destroyed other scrapes where only the estimated interval had changed, 56 of 1,397 (`delete_takes_another_scrape_as_twin`), and lone events (`delete_takes_lone_reading_as_twin`). A deleted sample must now lie within half of the shortest measured step.

**Cost.** Such a delete waits for a compaction slot, and reads the files within two reaches of its ends. That was not measured.

**Tests.** `PairReadsTest.aDeleteTakesWhatShowedInItsRangeAndUncoversNothing` and `aDeleteTakesNoOtherScrapeForATwin`. Two tests in `PairsTest` delete by the shown times again.

The first now runs on claimed samples too, as it did at d1346d9f, since the search takes a claim with its sample. It still declares intervals of over an hour.

**What is left.** A twin stays where pairs were imported and no label was ever set.
