# Clients that stopped reading blocked the list of alerts

**Found by** an independent test of 0.7.0. One client asked 70 times for 8 MB of alerts and stopped reading. Every other call to the evaluator got 503.

**Cause.** A call kept one of 64 places while it waited for its client.

**Fix** (4d27547f). When no place is free, the call that has waited longest for its client is broken off, if that is a second or more.

**Cost.** That client loses its answer.

**Test.** `UnreadAnswersTest.theyLeaveTheEvaluatorOfRulesToOthers`, which fails without the fix.
