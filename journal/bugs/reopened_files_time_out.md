# A query of many files timed out after the upgrade

**Found by** an independent test of the fix of [long_history_unreadable](long_history_unreadable.md) (c683c5a9). A query of 320,000 series in 80 files, which 0.5.0 answers in 11 s, got 503 at 30 s.

**Cause.** From a quarter of its memory on, a scan closed its oldest file for each that it opened. It visits its files in a cycle for each series, so every visit reopened one, with most of its memory free.

**Fix** (3a7c6f07). Nothing is closed until a reservation of any kind would be refused, whether for the query's own limit or because others use the memory. Then the worker that holds most gives back half, and stays that small until its cursor ends. Its oldest files stay open and the newest quarter take turns. Workers share a budget, so one thread may now close another's files, which only drops a reference.

**Tests.** `AwkwardReadsTest.filesThatFitAreOpenedOnce` and `filesThatDoNotFitAreNotAllOpenedForEachSeries` fail with the old rule put back into the new interface. `HeldMemoryTest` covers the budget. The script takes 12.0 s, against 11.9 s on 0.5.0. No test aims at one worker closing another's files.

**Cost.** A read of many files may again take all of a query's memory, as in 0.5.0. One that does not fit still reopens some files for each series, which was not timed. No format changes.

**Wrong guesses.** A higher threshold would have left a gap in which 0.5.0 was faster, and no room for aggregates that grow later. Closing the newest file would make two files that are read in turn displace each other. Neither was built.
