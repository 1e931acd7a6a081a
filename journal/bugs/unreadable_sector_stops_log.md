# One unreadable sector kept a log node from starting

**Found by** an independent test of the log and the controller, on 0.7.0. All three log nodes crashed, and one sector of one journal gave `EIO`.
That node ended at every start, and the other two waited for its answer, so nothing was served. Rubbish in the same sector healed by itself.

**Cause.** The scrub and the readers count a failed read as damage, but the load let the exception end the process.

**Fix.** A start reads through `BadSectors`. A read that fails is repeated page by page, and a page that fails again is logged and comes back as zeros. The checksums then find it, and the usual repair follows.

Two cases needed care.

- Zeros in the last batch look like a torn write. So an unreadable page in a replayed segment always marks the logs as not whole.
- A disk that is only detached reads nothing, perhaps on all nodes at once. To take that for damage would give up every log. So a start in which no read succeeds still fails, and names the files and the remedy. A failure to open or sync stays fatal too.

**Tests.** These failed without the fix: `RegroupTest.unreadableSectorsOnOneDiskAreMadeGoodAfterAPowerLoss`, for four kinds of file, and `anUnreadableLastBatchIsNotTakenForATornOne` and `aDiskThatReadsNothingIsNotGivenUp` in `DiskContentsTest`.

**Cost.** None on a sound disk.

**Not tried.** By reading, a log of another history cannot be set aside from a disk with such a sector. That node logs the error until it gets an empty directory.
