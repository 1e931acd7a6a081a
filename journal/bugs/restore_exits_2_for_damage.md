# A restore exited with 2 for a damaged file

Found in this round's tests. The manual keeps 2 for a mistake in the settings, and `backup --verify` exits with 1 for the same file.

**Cause.** To add its hint about `--accept-data-loss`, the command wrapped the failure in the exception for such mistakes.

**Fix.** It exits with 1, and prints the same line.

**Test.** `BackupCareTest.aDamagedCopyFailsTheCheckAndIsMendedByTheNextBackup` checks the code. It was not run without the fix.
