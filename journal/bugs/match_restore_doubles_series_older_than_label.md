# A restore doubled series from before the replica label

**Found by** an independent test. A sum of 200 became 300.

**Cause.** The receiver took an ordinary label for its replica label. An export and import of such series did the same.

**Fix** (b0ce3481). [A line says which label is its replica](../replicas-in-lines.md).

**Tests.** `PairToolsTest.pointsAreRestored` and `anExportIsImported`.
