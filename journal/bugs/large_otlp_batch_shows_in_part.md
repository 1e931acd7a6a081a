# A large OTLP batch showed in part

Found by an independent test of the promises. Reads counted 771, 1,540 and so on of a collector's 8,192 histograms, and after a crash of the gateway 3,074 stayed.

**Cause.** A region's share of over 48 MiB was logged as several batches.

**Fix.** [Its keys are packed](../otlp-batches-whole.md), and its rows are one entry. The pieces and their pacing are deleted.

**Cost.** Two formats of level 7, so such a share gets 413 until the finalize. A request may spell out 256 MiB, where it was 512.

**Test.** `PackedWriteTest`, through moves, splits and power losses, and `DecodedCostTest`.
