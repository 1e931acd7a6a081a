# Listings of many files failed while a delete awaited its purge

**Found by** an independent test. Two regions had 80 daily files of 12,000 meters. After a delete of the older points of a tenth of them, the lists of metric names and of label names got 422,
"needs more than its 21 MiB". 0.5.0 has it too.

**Cause.** A listing without matchers goes through files one by one, and scans each that has deleted or expired points. What a scan reserved was given back only at the end of the region,
so the charge grew with the number of files. `ExpiredSeries` did the same for each retention rule, and `VanishedLabels` for each label that deletes name.

**Fix** (ea759bd3). Each of those scans runs in a `ScanScope`, which gives back its memory when it ends. There is no cost.

**Test.** `AwkwardReadsTest.aListingPaysForOneFileAtATime` and `aListingPaysForOneRuleAtATime`, seen to fail without the fix. A case with one rule and 60 files fitted even before, and was dropped.

**Left alone.** `FilePrefetch` keeps the charge for each selection until its one file is done. If it runs out, the query reads the file itself.
