# Open: slow uploads keep a hot region from splitting

Found by an independent test of 0.9.0 on real processes.

**Trigger.** One fault, a store that takes 1.5 s for each upload.

**How it showed.** With writes of up to 2 MB/s and `--write-buffer 8MiB`, the region was still `splitting` after 60 s, and after 90 s in another run. No reason is shown, and `skerry split` does not return.

**Cause.** `Lifecycle.leavesLittleAfter` seals only after a flush that was quick or left little behind. A steady writer beside slow uploads gives neither, and the rounds have no bound.

**Not yet tried.** Seal after a few rounds whatever is left, since the rest can spill.

**Test.** The script of this name, which is expected to fail.
