# `export -o /dev/stdout` wrote its report into the data

Found by an independent test of the fixes to the commands. 0.5.0 has it too.

**How it showed.** "exported N bytes" overwrote the first series of a redirected export, which exited with 0.

**Cause.** The report went to standard output whenever there was an `-o`.

**Fix** (3b720dfe). It goes to standard error if `-o` names a descriptor.

**Test.** `ArgumentsTest.anExportToStandardOutputByNameHoldsOnlyItsData`, which fails without the fix.

**Cost.** None.
