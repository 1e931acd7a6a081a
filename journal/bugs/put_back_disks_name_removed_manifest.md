# Putting the latest disks back after an unseen rollback lost a flush

Found by the simulator (`BRIEF_ROLLBACK`), and then shown on real processes.

**How it showed.** All three log disks went back past one flush's commit, and served unseen. The new leader swept that flush's manifest and files as garbage. The latest disks were put back, named that manifest, and had let its entries go.

**Cause.** An earlier epoch's files already waited for the new epoch's first manifest. But any manifest would do, so the leader stored an empty one for the purpose, and the uncommitted manifest did not wait at all.

**Fix.** Such a manifest waits with the files, and they go only once a checkpoint holds as many entries as it does. The leader flushes for that. A rewrite that would be an epoch's first manifest also waits for a flush of the inherited entries, since no sweep may have run yet. So the store's newest manifest holds the flush, whichever disks are in use.

**Cost.** One more flush for a region whose last leader was deposed amid a checkpoint, or that finishes a merge before its first flush.

**Left.** If a new leader's replay takes several flushes, its first manifests hold only a part. Disks that are swapped in those seconds lack the rest, which the disks that served meanwhile still have as unflushed entries.

**A wrong guess.** The first version held back every manifest that added no flush. `RestoredDeletesTest` then failed, and showed [another bug](made_up_delete_takes_own_flush.md).

**Tests.** `RolledBackLogTest.aFlushThatItPassedIsInTheStoreAtEveryMoment`. `LateManifestTest` compared a restore with the files from before the failover, and now compares it with the region's committed files, which include the new flush.

An independent check found `LateManifestTest` as strict: it still wants one exact list of files, with all that were flushed before.
