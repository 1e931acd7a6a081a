# Uploads that shared a slow link all timed out

Found by an independent test of recovery on a store of finite capacity.

- **It showed** as a flush of four files of 6 MB that had not ended after 150 s at 300 kB/s, though the link had carried twice their bytes.
- **Cause.** A call's deadline assumed 512 kB/s for each upload, and aborted those that were moving.
- **Fix.** A transfer times out only [for lack of progress](../one-window.md). The flush takes 79 s, and the link carries 25 MB for 23. A large upload that hangs is noticed later.
- **Test.** `SlowStoreTest.aTransferThatKeepsMovingOutlastsItsLimit`. It uses a download, since loopback buffers an upload; both had the one deadline.
- An independent check ran the script once more, and it held. [Its other trials](../one-window.md#an-independent-check) were of the window.
