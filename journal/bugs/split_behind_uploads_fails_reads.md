# A split behind a backlog of uploads failed reads

Found by an independent test of the core.

- **It showed** as 503 for reads of a quiet region that was split, while a neighbour's back-fill waited for `--store-upload-limit`.
- **Cause.** Nobody serves the range during five small puts in a row, and each waited for the whole of every large upload before it.
- **Fix.** Uploads share the limit in slices of 10 ms, as they would share a link. The longest read took 0.2 s. Large files that begin together now end together, and not in turn. Letting small puts pass unpaid was not built, since many of them would break the limit.
- **Not fixed.** On a store that takes 3 s for every put, those five still outlast a read's 15 s. That has the cause of `known_split_unreadable_in_store_outage`.
- **Test.** `SlowStoreTest.aSmallPutDoesNotWaitForALargeOneUnderAnUploadLimit`.
- An independent check ran the script once more, and it held. [Its other trials](../one-window.md#an-independent-check) were of the window.
