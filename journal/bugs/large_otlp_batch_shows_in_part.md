# A large OTLP batch showed in part

Found by an independent test of the promises. Reads counted 771, 1,540 and so on of a collector's 8,192 histograms, and after a crash of the gateway 3,074 stayed.

**Cause.** A region's share of over 48 MiB was logged as several batches.

**Fix.** [Its keys are packed](../otlp-batches-whole.md), and its rows are one entry. The pieces and their pacing are deleted.

**Cost.** Two formats of level 7, so such a share gets 413 until the finalize.

**Test.** `PackedWriteTest`, through moves, splits and power losses, and `DecodedCostTest`.

An independent test saw no partial or lost batch on real processes through moves, splits, flushes, kills, follower reads, an upgrade from 0.9.0, `unflushed --export` and a forced recovery. It found that [a batch failed nodes over](large_otlp_batch_fails_over_healthy_node.md).

An independent check found `DecodedCostTest` weaker: its padding had shrunk from 2,000 bytes to 1,800 to fit a lower limit. Both are as before again.
An independent check found that `PackedWriteTest` lacked the 504 and resend of `WriteInPiecesTest`, and added it. `WritePiecesTest` tested only deleted code, and `KnownRowsTest` is as strict.
