# A damaged page of the audit let its deletes run again

**Found by** the author of the fix, by reading, and shown by an independent test of the fix.

**How it showed.** One page had a flipped bit and one was lost. Two jobs repeated their deletes with the same `request_id`, and both took newer points. 0.9.0 took none.

**Cause.** The request keys had moved from the settings [to the audit](../deletes-in-the-audit.md), where each was in one object.

**Fix.** A page with keys is also stored under `cluster/audit-copies/`, and `PastDeletes` reads that where the page is damaged or missing. A restore makes the copies afresh. It costs an upload for each page, twice the audit's bytes, and a second listing for each look-up that needs pages. The loss of both objects still forgets those deletes.

**Not chosen.** Refusing every delete that might be on a damaged page would stop all erasures after one fault.

**Test.** `RequestIdsTest.noDeleteIsForgottenWithADamagedOrLostPage`.
