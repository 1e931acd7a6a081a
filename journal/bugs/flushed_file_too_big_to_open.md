# A flush wrote a file that no query could open

**Found by** an independent test of the write path and storage nodes. After one sender's 200,000 field names of 1,000 bytes were flushed, every read of the region that overlapped the file got 422.

**Cause.** The index had the whole first name of each 8 KiB section of metrics, so a ninth of all names. Opening it reserved twelve times its size, though names are not decoded.

**Fix** (c683c5a9), in two halves.

- The writer stores the shortest start of a name that tells two sections apart, and makes a section at least 32 times as long as that. 0.5.0 searches such an index correctly, so the version stays.
- For the files of 0.5.0, an index over 4 MiB is read in pieces, and decoding reserves at most 18 MiB more. Only 64 bytes of each section's name are kept. Where those do not decide a search, the section's first entry is read.

**Tests.** `LongNamesTest` failed without the fix, both for the index's size and for an index in 0.5.0's form. On real processes, 0.5.0 flushed 700,000 such names and could not read them, and this code read 100 at random. 0.5.0 then read, in another run, 600 names at random from a file of this code.

**Cost.** Among names that share 64 bytes, a look-up reads a few more pages, and sections of names that share 1,000 bytes have 32 KiB.

**What remains.** An old index must fit in a query's memory once, with 26 MiB to spare. With a buffer of 2 GiB, 0.5.0 wrote files of 180 MB here, so indexes of about 20 MB against 160 MiB. The planner still leaves a file with a very large index unmerged.

**Wrong guess.** Cutting the stored names to a fixed length would have been simplest, but 0.5.0 would then miss metrics after a rollback. It was not built.
