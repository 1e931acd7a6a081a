# A refused export said only "Premature EOF"

**Found by** an independent test of exports. 0.9.0 has it.

**How it showed.** A doubtful fall in one meter of 5,000 looked like a fault of the network.

**Cause.** Once rows had gone, the gateway could only break the connection.

**Fix.** The command sends a random mark in the header `skerry-break-mark`. The gateway then ends a failed answer with that mark and the reason. The command holds back the last bytes that may be that mark and reason, and fails if they are. Other clients still get a broken connection.

Java's HTTP clients cannot read trailers, and asking afterwards by an id could reach another gateway.

**Cost.** One more copy of the bytes in the command.

**Test.** `ExportLimitsTest.aRefusalAfterTheFirstRowsIsNamed` and `ExportBodyTest`.

An independent check ran the script again, and it held. At first the command always held back 8 KiB, so a stalled export did not write a part that it had received, which `CommandFilesTest.anExportThatOverlapsOneWhichFailsIsWhole` showed.
