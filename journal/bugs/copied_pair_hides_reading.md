# A copied pair hid a reading

**Found by** an independent check of clients' records. The copy showed 39 of 40.

**Cause.** Exports left out voids.

**Fix** (b0ce3481). [Voids travel too](../replicas-in-lines.md#voids-must-travel-too).

**Test.** `PairToolsTest.anExportIsImported`.
