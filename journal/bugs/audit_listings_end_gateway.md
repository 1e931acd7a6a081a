# Listings of a large audit ended a gateway

Found by an independent test of suspected bugs, on real processes. 0.7.0 has it too.

**How it showed.** The audit had 1,000 deletes of 1,000 selectors. Twelve listings at once ran a default gateway out of heap.

**Cause.** Each listing loaded all its lines and built its whole answer, on as many threads as there were requests. A `db` token's listing of deletes loaded lines in the same way.

**Fix.** Both read one page at a time, newest first, and the audit's answer is streamed. A page's key has its highest id, so lines above the next page's are final, and can be sorted and rid of repeats.
Each kind has one reader at a time. Up to 64 others wait, for a minute at most, and then get 503.

A restore used to hand the whole audit on as one page, which would have undone that bound. It now makes pages of 1 MiB.

**Test.** The controller's `SettingsTest.aLargeAuditIsStoredAndReadInPages`. Only the finder's script shows the turns.

**Cost.** Listings wait for each other. A damaged page breaks off an answer that has passed 128 KiB, where it gave 503, and the gateway's log names it.

**What is left.** A cluster that an earlier release restored keeps its one large page, and `skerry restore` itself holds the whole audit.
