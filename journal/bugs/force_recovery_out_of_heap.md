# `force-recovery` ran out of heap on a large table

**Found by.** An independent test of the operator's tools. [Checking tables in the plan](../tables-are-data.md) caused it, and no release has it.

**How it showed.** With a write buffer of 2 GiB and 120 MB of labels in one region, `force-recovery` and `unflushed --export` ended with `OutOfMemoryError`.

**Cause.** Both load a whole table, and the launcher gave them 512 MiB.

**Fix.** They may use three quarters of the machine's memory, and take `SKERRY_JAVA_OPTS`.

**Test.** `CommandLineTest.theCommandsThatLoadTablesHaveNoFixedHeap`.

**Cost.** They still need several times a table's size, so a large one takes a machine like a storage node's. Checking segments without unpacking them would spare the plan that, but not the export.
