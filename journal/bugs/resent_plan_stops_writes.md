# A plan that was sent again and again held up writes

**Found by.** An independent test of files and reads, on real processes.

**How it showed.** On links of 100 Mbit/s, writes of one point took up to 19 s beside one long query with a plan of 7 MB.

**Cause.** Until the first page came, the gateway asked after a scan by sending the whole request, four times a second.

**Fix.** ce53adea. A task over 1 KiB is sent once, and the repeats leave it out. A node that lacks the scan says so, and the gateway retries. Until a node first answers, it has
250 ms more for each 64 KiB, so that the gateway does not give up on a plan that is still on the wire.

**Test.** `ClusterReadTest.aLargeTaskIsSentOnceToANodeThatIsSlowToAnswer` fails without the fix. `aLargeTaskThatIsLostIsSentAgain` guards the retry, and also passed with the
scan code of 0.5.0. The finder's plan is now [too large to send](large_plan_kills_gateway.md), so its case was also run over 6 days, with a plan of 4 MB: the longest write took 0.3 s.

**Cost.** No new message. An older node ignores the task of a repeat, and if it lacks the scan it logs a warning and fails in a way that is retried. A silent node is given up on
as much as 32 s later for the largest plan, unless its regions have moved.

**Not chosen.** Asking with no regions. An older node that lacked the scan would send an empty last page, which reads as a complete answer.
