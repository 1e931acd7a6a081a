# A rescue doubled a pair whose label had ended

**Found by** an independent test. A sum of 100 became 200.

**Cause.** With no label in force, the export dropped the marks and kept both replicas' samples.

**Fix** (b0ce3481). [A line says which label is its replica](../replicas-in-lines.md).

**Test.** `PairToolsTest.unflushedPointsAreImported`.
