# A long history could not be read

**Found by** an independent test of the write path and storage nodes. The export of one series of 1,500 daily points got 422, and so did `count_over_time`.

**Cause.** A region gains a file a day. A scan opened every file in its range at once, and held 96 KiB of readers for each to its end, with each index that it had loaded.

**Fix** (c683c5a9). A file's scan keeps only its selected keys and the name of its current metric. Its readers and its index are *held* through `ScanGuard.hold`. Once a query has a quarter of its memory, each new holding displaces the oldest, and a file that was let go is opened again when it is needed. Letting go only drops references, so it is safe between any two calls.

**Tests.** `AwkwardReadsTest.aHistoryOfManyFilesIsRead`, with and without a cache, failed without the fix. The model's reads with small batches now keep only a file or two open, so every history of `RegionModelTest` tests reopening. The script also holds with default heaps and 1,500 days.

**Cost.** Past that quarter, about 340 files by default, a read reopens files for each series: from the memory cache, or from disk if the indexes outgrow it. That was not timed. No format changes.

The rule of a quarter made queries time out, and [was replaced](reopened_files_time_out.md).

**What remains.** A file still costs 1 KiB, and 4 bytes for each key that is selected from among others. A selector of tens of thousands of label sets in one region over years is refused, and selecting fewer, as the message says, works.

**Wrong guesses.** The first plan let go of pages alone, but a real day's index can outweigh them. The second gave each cursor a fixed 32 MiB, but a scan's workers share one budget, so four regions would have used it up. Neither was built.
