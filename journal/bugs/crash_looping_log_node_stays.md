# A log node in a crash loop was never replaced

**Found by.** A lead from reading, which the simulator confirmed.

**How it showed.** A node that was restarted again and again kept its replicas, beside an idle spare.

**Cause.** `--replace-log-after` counted from the node's latest death.

**Fix.** It counts from the first death since the node was last ready and up for 10 s.

**Test.** `LogCrashLoopTest`.

**Cost.** A node that is restarted a second time before it has become ready can be replaced at once.
