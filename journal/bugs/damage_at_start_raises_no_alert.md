# Damage that a log node found as it started raised no alert

Found by an independent test of the operator's tools.

**How it showed.** The node logged a damaged journal and repaired it, and `skerry_log_damaged_total` stayed 0.

**Cause.** `DiskContents` only logged what it found. Counting it was not enough: a counter that is already 1 at its first scrape has no `increase`.

**Fix** (210fe403, 81f3d5da). The load counts damaged and missing files. `SkerryLogDamaged` also fires for any count in a process under an hour old.

**Test.** `RecoveryTest.damageThatAStartFindsIsCounted` and `ExampleAlertsTest.theyFireForALostTopicAndForDamageAtAStart`, seen to fail without the fix.

**Cost.** Users must take the new deploy/alerts.yml.

**What is left.** A bad last batch or `floors-` file is not counted, since a loss of power leaves the same.
