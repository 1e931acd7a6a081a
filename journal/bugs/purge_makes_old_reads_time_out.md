# A purge made reads of older time a hundred times slower

**Found by.** An independent test of 3f282725, which caused it by masking a lapse's removed rules.

**How it showed.** Two retention rules with regular expressions were removed, and an unrelated delete was purged. A count over 400,000 series went from 1 s to a 503 after 30 s.

**Cause.** To match a masked expression, a read took the SHA-256 of every part of each value, for each length of run: about 180 digests a series. It also rebuilt the expression's text for each value.

**Fix** (418518cc). Each masked run has eight bits of a cheap hash too, and only parts that have those bits are hashed. Expressions are remembered by the runs that were found.

**Test.** `AuditLineTest.aSearchForRunsHashesFewPartsOfAValue`. Without the fix a value took 119 kB of allocations, and the limit is 15. The script holds.

**Cost.** A masked run has one more field, at format level 3, in the audit too. It tells nothing that a guess could not check against the digest. In one run on a busy machine the count took 5.2 s, against 1.2 s before the purge.

**What is left.** [Dozens of such rules](purge_slows_reads_by_many_rules.md) still do it.

**Not chosen.** Reusing the digest and comparing bytes would gain a small factor only. Hashing only where a run can stand needs the expression's structure, and is no help for `.*name.*`.
