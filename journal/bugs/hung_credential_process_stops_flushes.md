# A credential process that hung stopped a flush for good

Found by an independent test of the fix for [failed_credentials_not_counted](failed_credentials_not_counted.md).

**How it showed.** One run of a storage node's `credential_process` hung. A flush never ended, no failure was counted, and the node was listed as well.

**Cause.** A call's deadline covered only its HTTP exchange. The SDK reads the process's output with no limit, in a read that an interrupt does not end.

**Fix.** Credentials are fetched on another thread, and a call waits 10 s for them. It then fails like any other, and is tried again.

**Test.** `S3FaultsTest.credentialsThatNeverComeFailACallToo`, which fails without the fix.

**Cost.** Each call to S3 hands over to a thread once. A process that hangs keeps its thread until it ends. After four of those, calls fail and are counted, and one more thread is added at doubling intervals. So recovery can take as long as the outage did.

**What failed.** The wait was at first the base of a call's deadline. `S3ProcessTest` shortens deadlines by making that base negative.
The threads were at first unbounded. An independent test of the fix let every run hang, and each node then gained a process every 2 s (`hung_credential_processes_pile_up`).
They were then a fixed four. A second test let four hang for good, and the node never asked again (`hung_credentials_never_heal`).

**Not changed.** A node or command that starts waits for its first credentials without a limit, since a person may be typing a code.
