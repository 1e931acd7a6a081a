# Slow uploads kept a hot region from splitting

Found by an independent test of 0.9.0 on real processes.

**Trigger.** One fault, a store that takes 1.5 s for each upload.

**How it showed.** With writes of up to 2 MB/s and `--write-buffer 8MiB`, the region was still `splitting` after 60 s, and after 90 s in another run. No reason is shown, and `skerry split` does not return.

**Causes.** There were two.

- `Lifecycle.leavesLittleAfter` sealed only after a flush that was quick or left little behind. A steady writer beside slow uploads gives neither.
- The region's uploads fell ever further behind. Any upload of over a second was taken for a full link, so none began during the two puts of a manifest. And one region may fill only half of `UploadWindow`, which grew only when it was more than half full.

**Fix.** A region also seals after a flush that has not halved the time of the one before, if it took under 30 s. The time of an empty put no longer counts towards a full link, and a window that is half full grows. The script's split ends after 41 s.

**Tried in vain.** Doubling the time that counts as quick with each round, and then the rule above alone. Both passed in the simulator, but the script's second round never ended.

**Cost.** On such a store, reads of the region wait for about one slow flush. If uploads cannot keep up at all, the split still waits.

**Tests.** `SplitsAndTheStoreTest.aRegionWithSteadyWritesSplitsWhileEveryUploadIsSlow` and `StoreCallsTest.aStoresLatencyDoesNotKeepARegionToOneUploadAtATime`.
