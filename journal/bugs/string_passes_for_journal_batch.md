# A written string passed for a journal batch

Found by an independent test of the log.

**How it showed.** A client wrote strings that looked like the journal's batch headers. At the next restart all three log nodes took their disks for damaged, and the cluster served nothing.

**Cause.** A reused segment ends in old bytes, and a torn batch leaves some too. A start searched them for a header with a later number, and a writer could compute its checksum. One with the next number would even have been replayed.

**Fix** (0d204a7a). Each start numbers its batches from a random number below 2^62. A batch is replayed only where the one before ended, and a later header is damage only if its number is within reach: no further ahead than its offset in the segment. A
segment that begins with another batch than the next is damage too, since no writer's bytes lie there.

A segment full of guesses has at most about one chance in 10,000 of passing for damage on one node, which its peers repair. Each node has its own number.

**Not chosen.** A secret in the checksum is a new format, so it would wait for `upgrade --finalize`. An index file already says which batch comes next, so earlier releases need nothing new to read these journals. Clearing reused files
writes each byte twice, and leaves the torn batch.

**Test.** `DiskContentsTest`. Its three look-alikes failed without the fix: the next batch, the one after, and a far later one.

**Cost.** None. A journal that 0.5.0 wrote has small numbers, so the first start after the upgrade is safe only from look-alikes that are out of reach.
