# A recovery's plan hid a lost table

**Found by.** An independent test, on real processes of 0.7.0.

**How it showed.** The plan said that it kept all that was on three sound disks. The recovery then dropped 20,000 points.

**Cause.** The plan looked for manifests and data files only.

**Fix.** b5f0dcf1. `RecoveryBaseline.lostTables` loads each table, so it finds damage too. Tables stay out of `Manifest.missingFrom`, which would make the recovery go back to an older manifest.

**Test.** `TableTest.aForcedRecoveryGivesUpOnlyTheUnflushedRowsOfALostTable`. The script removes one copy, so it now loses nothing.

**Cost.** The plan reads every table.
