# An export of a log directory undid a correction

**Found by.** Suspected from reading, and shown on real processes by an independent test.

**How it showed.** Replica `a`'s sample was flushed. A correction and then `b`'s backlog were only in the log. Reads gave the correction, but after `unflushed --export` and an import they gave `b`'s value.

**Cause.** The export settled each batch of rows alone. Whether a replica is only late depends on what was flushed, so it took `b` for a replacement.

**Fix.** A batch ends before a series would have both a replica's rows and rows without the label. The export then settles nothing between them, and the import sends them in the log's order.

**Test.** `ExportOrderTest`, which failed before. On real processes we also tried every order of five writes, with the flush at each place. Of 1,215 points, 50 differed before and none after.

**Cost.** The export is larger and slower where the two kinds of row keep alternating under the same labels. It was not timed.
