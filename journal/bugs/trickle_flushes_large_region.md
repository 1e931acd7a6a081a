# A trickle flushed a region with 3.6M label sets every 2 s

**Found by** an independent test of large tables. 0.9.0 has it.

**Cause.** A buffer had two arrays by the table's numbers, at 10 bytes for each key up to its highest. So one row of a late key took 36 MB, and a buffer is flushed at 32.

**Fix.** One of them is only a shortcut, and now grows only once the buffer has one in 256 of the keys. That leaves 5 bytes a key, which is about half a full buffer for the largest table.

**Cost.** In a table of over 131,072 keys, up to 0.4% of a buffer's keys take the slower look-up.

**Test.** `HeapChargeTest.aFewRowsTakeLittleForTheOtherKeysOfALargeTable`. It was not run again on real processes.
