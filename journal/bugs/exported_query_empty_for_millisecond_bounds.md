# An exported query was empty for bounds in milliseconds

**Found by** an independent test of exports. 0.9.0 has it.

**How it showed.** It gave only the header, with exit 0, where a raw export gave five rows.

**Cause.** Its bounds were read as a range query's are, always as seconds.

**Fix.** They are read as a raw export's are.

**Cost.** None.

**Test.** `ExportLimitsTest.boundsMayBeInTheUnitsOfItsRows`.

An independent check ran the script again, and it held.
