# After a salvage a flush never ended, if the lost entry had defined two keys

**Found by.** The planted bug `witnesses-ignored`, whose run never ended. We had taken that for a starved machine, until a thread dump showed one sort running for five minutes.

**How it showed.** A forced recovery gives up an entry that defined two or more keys, and a later entry defines another. The region's next flush takes a core and a flush slot for good. No release had it.

**Cause.** The table of series holds the same placeholder for each lost key, and a flush ranks every text of the table. The sort repeats on each tie, a few bytes deeper, so equal texts were a tie for ever.

**Fix.** Strings that have ended are no tie.

**Tests.** `LostEntryTest.theRegionFlushesIfItDefinedSeveralKeys…` and `PackedKeysTest`. The earlier cases of a lost entry never left two placeholders in a table.
