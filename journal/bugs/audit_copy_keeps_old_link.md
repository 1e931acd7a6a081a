# An audit page's copy kept its old link

**Found by** a developer, by reading. No release had it.

**Cause.** The finalize links the pages from before 0.8.0 into the audit's chain, and rewrites the chain's oldest page to name them. `AuditLog.replace` left that page's copy as it was. Had the page then been lost, a restore would have read the copy, and not noticed the loss of the page before it.

**Fix.** Both are stored by one method, the copy first, so that a run that dies between them is finished by the next.

**Tests.** `AuditChainTest.aPagesCopyIsLinkedAsThePageIs`. `BackupTest.anErasureOnADamagedAuditPageIsKnownFromThePagesCopy` is the first to restore by a copy, and found no fault.
