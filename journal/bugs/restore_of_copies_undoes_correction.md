# A repeated restore or import of copies undid a correction

**Found by** an independent test of [the fix for late replicas](lagging_replica_undoes_correction.md). `a` sent, a reading was corrected, and `b` sent the same time late. A restore of the copies into the unchanged cluster brought the bad value back, and so did a second import.

**Cause.** The late sample was copied as a live one. Written once more, it counted as sent again, which replaces a correction.

**Fix.** While a point with no label stands, each replica's sample of its time reads as a void (`Copies.ofReplica`). So a copy is the same whether its replica was late or not. Files keep the sample: as a stored void it would make a retried backlog replace the correction.

**Cost.** A matcher no longer reads such a sample. A read by replica of a series with corrections looks through them once more, and an export through all copies. That was not measured.

**Test.** `PairReadsTest.importsOfCopiesGiveTheSameCopiesHoweverOftenTheyCome` tries all 243 orders of five writes.
