# The first delete after a takeover held up every change of the settings

**Found by** an independent test of the fix that put [request keys in the audit](../deletes-in-the-audit.md).

**How it showed.** The audit had 105,000 deletes in 1,410 pages, on MinIO. After the controller was killed, a change of retention was sent just after a delete. Writes were not held. Each time is from one run, on 32 cores at a load of about 160.

| Added to each call of the store | First delete, before | The change, before | First delete, now | The change, now | The change alone |
| --- | --- | --- | --- | --- | --- |
| Nothing | 5.4 s | 5.4 s | 5.9 s | 0.8 s | 0.7 s |
| 30 ms | 8.0 s | 7.8 s | 10.5 s | 0.8 s | 0.8 s |
| 100 ms | 14.9 s | 14.0 s | 17.1 s | 1.1 s | 1.1 s |

The next delete read no page, and a repeat of an old one read 21.

**Cause.** `PastDeletes` filled its filters within the change of the settings, and those are stored one at a time.

**Fix.** `DeleteKeeper` has them filled first, on another thread, also when they have grown crowded. Within the change they only catch up.

**What is left.** Deletes still wait, for a time that grows with the audit. The whole audit is still read within a change if a purge comes during that wait, or a new page is damaged.

**Test.** `RemovalLimitsTest.otherChangesDoNotWaitWhileANewControllerReadsTheAudit`.
