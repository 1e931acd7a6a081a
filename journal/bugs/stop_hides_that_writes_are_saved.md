# A stopping storage node never said that its writes were saved

Found by an independent test of [the fix](forced_recovery_destroys_flushed_files.md).

**How it showed.** The log was lost, and a storage node got SIGTERM while the controller and another storage node ran. It saved everything, but ended after 30 s without `the store has all writes`. By the runbook, the operator could not tell that from a failure. 0.9.0 saves nothing there.

**Cause.** It looked only once the controller had released it, which without the log never happens.

**Fix.** It logs the line as soon as it is true. It costs nothing, and such a node still takes its 30 s.

**Test.** `RunbookTest.aStorageNodeThatStopsWithoutTheLogSaysThatItsWritesAreSaved`.
