# A doubled slash made a full store look empty

**Found by.** An independent test of the object store, on real processes.

**How it showed.** On MinIO, `restore --from s3://bucket//c` exited with 0 and gave no series. A backup to such a place exited with 0 and was not found, and the next never ended. 0.5.0 does the same.

**Cause.** MinIO drops the slash from an object's path, so reads and writes work, while the listings come out empty.

**Fix.** 82cf23ad. A location with a doubled slash opens only if the service lists a cluster or a backup under that very spelling. Any listing with a key outside its prefix is an error.

**Test.** `S3FaultsTest.aDoubledSlashThatTheServiceDoesNotListIsRefused` and `aStoreThatIsListedUnderADoubledSlashStillOpens`. They call a new method, so only an earlier form of the first, for keys outside the prefix, was seen to fail without the fix.

**Cost.** No new store can be made under a doubled slash, on any service. One that exists takes one or two listings to open.

**What failed, and what is left.** Dropping the slash was ruled out: Amazon takes it as it stands, so an existing store there would seem empty. The first guess was that MinIO lists the keys without the slash, and that they are then cut at the wrong place. But with only that checked, the listing of `cluster/` was still empty, with no error. The next attempt checked in `backup` and `restore` that a known object is listed. That left out `force-recovery`, `--erasures-from` and the nodes, so the check moved to where a store is opened.
