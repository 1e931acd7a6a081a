# Two gateways ended each other's rule for a renamed bucket

Found by an independent test of cca36dd2 and e66bdb6a. No release had it.

**How it showed.** In an upgrade from 0.4.0, two gateways started together on a slow store. After 45 s there were 45 deletes and no rule. Late points got 400, and an operator's longer period 503.

**Cause.** A longer period waited for a delete of leftovers, and any other change ended that wait, even an equal one. Each gateway asked again after 1 s.

**Fix** (041f101b). The wait went with [that delete](waiting_delete_takes_backfill.md), which has the cost. Changes are stored in order, and none ends another.

**Test.** `LateChangesTest.aLongerRetentionLeavesNoDeleteThatCouldTakeABackfill` also asserts that the change is answered while a storage node is down. Only the script has two gateways: its rule now came in 1 s.
