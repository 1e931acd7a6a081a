# Points that were erased during `restore --match` showed again

**Found by** the author of [the earlier fix](erasure_during_match_restore_comes_back.md), by reading, and shown by an independent test of that fix.

**How it showed.** A customer was erased while a proxy held the restore's import. The restore exited with 1 and named them, and their points showed. A restore that was killed said nothing.

**Cause.** An import is a write, and a delete covers no later write.

**Fix.** A restore's writes and the cluster's deletes are ordered through the store, as `RestoredWrites` describes:

1. Each request names the latest delete that the restore knows of.
2. Its gateway stores an empty sign, reads the settings from the store, and answers 409 if they have a later delete. It removes the sign once the write's outcome is known.
3. The controller stores a delete, lists the signs, and lets no region begin it while one is from before it. After 30 s no such write can still be logged, so it removes what is left.
4. After a 409 the restore reads the new lines of the audit, and sends its last batches again without their points. It leaves those out of all later batches too, and exits with 0.

Each side writes before it reads, so one sees the other. No log entry changes, and neither does a leader's write path. The restore relies on this from format level 7, and names such deletes as before until then.

**Cost.** A listing of the store for each batch of deletes. A delete waits for the restore's requests that are under way, or for 30 s if one's gateway died or its outcome is unknown. Each request of up to 1 MiB costs four more calls to the store. The restore drains its requests every 16 batches, and stands still while deletes come faster than one batch takes.

**Not chosen.**

- A check at the gateway alone. A delete could still overtake a write that was let in.
- A refusal by the leader. A part that has been sent cannot be refused.
- A hold for the whole restore, which would stop every delete for hours.
- Stopping the restore at each overlap. A long one beside daily erasures would never end.

**Left.** Deletes in *another* cluster, such as the one that was backed up, and series that an InfluxDB delete only may have meant, are still named at the end with exit code 1. A hidden sample just outside such a delete's range is restored.

**Tests.** `MatchRestoreTest.whatIsErasedWhileItsBatchIsUnderWayStaysAway` and `ErasureTest.aDeleteCoversTheWriteOfARestoreThatWasLetInBeforeIt`.
On real processes, 25 deletes ran beside a restore of 1.5M points in four regions. Their series were gone, and the other 1,475 whole.

An independent check made 25 deletes beside a restore of 600,000 points. No deleted series came back, and the others were whole. With mixed releases the restore exited with 1 and named the deletes.
