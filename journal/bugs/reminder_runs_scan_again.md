# A reminder ran a finished scan again

**Found by** a [check of eased tests](../eased-tests.md). The simulated storm had stopped charging for repeated messages, since they "only ask after" a scan.

**How it showed.** With a node's answers 2 s late, one read ran its scan eight times. So a node that was behind got more work. No answer was wrong. It was not tried on real processes.

**Cause.** A gateway repeated the whole request every 250 ms if its task had at most 1 KiB. A node forgets a scan of one page as soon as it has answered, and took each later repeat for a new one.

**Fix.** No reminder has a task, as was already so for large ones. 0.7.0 understands that. The storm charges for every message that has a task.

**Cost.** A request or only page that is lost takes a refusal and a retry, in place of one repeat.

**Test.** `RemindersTest` saw 8 scans without the fix, and sees 1.
