# An erased label stayed in a file that was cut within its keys

- **Found by:** An independent test of deletes, retention and tokens.
- **How it showed:** After `purged`, the label's values still listed the customer, and a data file had it in clear. A second erasure changed nothing.
- **Cause:** Every output of a range of keys listed all the range's keys. A merge took all keys for live in an input with nothing to erase, and the purge's search looked only for chunks.
- **Fix:** de8218c0. An output that lists a key in vain is merged once more, alone and in memory, before it is stored. Merges always look for live keys. A purge rewrites a file that lists a key which the delete names and has keys with no chunks.
- **Test:** `CutFilesTest`. Seen to fail without the fix.
- **Cost:** Such an output is encoded twice, with its first image in the heap meanwhile. Every merge reads its inputs' chunk headers once more. Neither was measured.

Scanning cut files in place of their indexes was dropped: a first part that has lost the others to retention cannot be told from a whole file. The test's first form passed without the fix, since its two keys fell into two ranges.

A file that 0.5.0 or earlier cut keeps such keys, and lists them, until a merge, or the purge of a delete that overlaps its group's times. No test covers the search of those files.
