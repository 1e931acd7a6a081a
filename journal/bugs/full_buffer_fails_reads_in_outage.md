# Open: reads fail once a buffer overflows in a store outage

**Found by** the simulator, which then excused it. A [check of eased tests](../eased-tests.md) showed it on real processes. No data is lost, and no answer is wrong.

**How it shows.** With the store down and a buffer of 8 MiB, three writes of a million new series each get 204. A read of an earlier, buffered point then gets 503, "storage node ... does not lead it".
[The script](../../testing/known-bugs/scripts/fixed/full_buffer_fails_reads_in_outage.py) holds with small writes.

**Cause,** by reading. What was admitted is acknowledged, but past the budget it is not applied (`MemoryBudget`). A read must show those writes, so it waits for a flush to make room.

**Why it stays.** No fix was tried. To apply them anyway gives up the bound on memory, and to answer without them is wrong. A fix must either admit writes by the memory that they will take, or let a read go through the log.
