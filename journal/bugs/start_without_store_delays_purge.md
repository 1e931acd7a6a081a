# A start without the store made purges wait 15 minutes

**Found by** a review of the design, and shown by an independent test of store outages. 0.9.0 has it.

**How it showed.** A storage node stopped cleanly, and started while the store was away. `delete --purge` then got 503 for a quarter of an hour, though no upload had failed. That process could leave no note at its own stop either.

**Cause.** `DoubtfulUploads` looked for its predecessor's note once, and ignored a failure.

**Fix.** It tries until the store answers, at most every 2 s.

**Test.** `LateUploadsTest.norAfterACleanStopAndAStartWhileTheStoreFails`.
