# Open: flushes of series with many distinct label values end a storage node

Found by an independent test, on real processes. 0.7.0 has it too. One sender wrote 78,000 series with 200 short, varying labels to four regions under `--small`, and the node ran out of heap in three runs of three.
It flushed after a restart, in one run. Without `--small` it survived two runs. Points were not read back.

**Cause.** Four flushes were in `KeyIndexWriter.write`. By reading, its terms, postings and sort take about 100 bytes for each label of 8, which no budget is charged for. `Flusher` runs four flushes whatever their size.

**Left to try.** No fix has been tried. A buffer could be charged for its labels' part of a flush, or large flushes could take turns. Merges write such indexes too.

**Test.** The script `many_labels_flush_kills_storage`.
