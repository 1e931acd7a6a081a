# A first flush was taken for a lost manifest

**Found by.** The simulator, at the seeds 72013111 and 910143 of `CROSSED_CHORES`. It has no script.

**How it showed.** A restore from a cluster's own store stopped with "region 1 has files and no manifest". A backup stopped in the same way, but only as the simulator takes it, with no flush first.

**Cause.** Between a region's first file and its first manifest, the store looks exactly as it does after [losing that manifest](backup_omits_region_without_manifest.md). No reader could tell them apart.

**Fix.** c9b7b591. A flush of a region with no checkpoint first stores an empty flag beside its file, `EPOCH-N.first`. The flag is deleted after the manifest is stored and before the log is asked to commit it.
`Census` passes over a file that has its flag. Earlier releases leave the flags alone, so it waits for no format level.

**Test.** `BackupTest.aFirstFlushThatIsUnderWayIsNoLoss` failed without the flag. Both seeds pass, but their schedules have changed, so that shows little.

**Cost.** One put and one delete in a region's life. A first flush that 0.5.0 left unfinished still needs `--accept-data-loss`. If the flag's deletion fails, the loss of that first manifest goes unseen by a restore until the next try, a `--deletion-delay` later.

**What failed.** Deleting the flag after the commit. The older test removed the manifest in between, and the loss went unseen.

**Not chosen.** An empty first manifest: it would stay for `--deletion-delay`, and pass for the newest if the next were lost. The log's progress note: it is seconds old.

**Found on the way.** The extra calls changed the schedule of `MemoryTest.aHotRegionThatCannotFlushIsSlowedThenClosedAlone`, which then failed. So did 16 of 20 other seeds before the change: eight failed flushes of one region counted as
an outage of the store, and held up its neighbours' flushes. An outage now takes failures of two regions.
