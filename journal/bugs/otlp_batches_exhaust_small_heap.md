# Large requests ended a small storage node

Found by an independent test of large OTLP batches. 0.9.0 has it too.

**How it showed.** Two senders posted batches of 1,200 histograms with 24 resource labels, beside moves and flushes. Storage nodes with `--small --write-buffer 32MiB` ran out of heap in about 40 s. No point was lost.

**Cause.** Each batch had 25 MiB of new keys for one region. Only a request of over 48 MiB had its keys [logged ahead in pages](../otlp-batches-whole.md), so these went whole into one entry. A dump of the heap of 280 MiB had these, in MiB, and no budget was charged for any but the log's:

| Holder | First node | Second node |
| --- | --: | --: |
| The entry's writer, which had doubled | 50 | 50 |
| The definitions' writer | 42 | 42 |
| The frame | 26 | 26 |
| The frame before it, which the writer of rows still referred to | | 26 |
| The log's open batch | 25 | 25 |
| The definitions' second copy | 25 | 25 |
| Provisional keys, spelled out for a manifest | 25 | |

The table that all this was for took under 3 MiB.

**Fix.** From format level 7, any part with more keys than a 16th of the buffer, and over 1 MiB, has them logged ahead, packed and a few pages to a turn. The writer of rows lets go of its frame. The script then held in the same heap.

**The same with lines.** Two senders of 26 MB, either of random labels or of random texts, still ended such a node in 6 s. Those do not pack, and a flush or an entry holds them five times or more.
A request is admitted whatever the buffer, but the heap of `--small` followed the buffer alone. It now has room for eight times the largest request, which its caches do not take. Both floods then ran for their 50 s. It is a ceiling, and is not taken until it is needed.

**Not chosen.** A 413 for what passes the buffer. Stock senders drop such a batch, and it would depend on which node leads the region.

**Cost.** Other frames wait while such a part is numbered. With `--small` and a buffer under 256 MiB the heap may grow by up to 384 MiB more, so tests that look for a lack of heap there set `--heap`. Until the finalize only that room helps.

**Test.** `PackedPartTest`, whose part now also comes unpacked, and `StorageOptionsTest.aSmallHeapHasRoomForTheLargestRequestAndItsCachesLeaveThat`.

An independent check found that the larger heap had eased two tests: this bug's script, and `MemoryBoundTest`. They have their old heaps again, 280 and 236 MiB, and pass. `SoakTest` compares live heaps with each other, so it is as strict as before.
It also sent 146 requests of 9,000 or 20,000 new series beside moves, flushes, pauses and kills, 79 of them with mixed releases. Each was whole.
