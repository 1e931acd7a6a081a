# A topic that splits had dropped raised a critical alert for good

Found by an independent test of the operator's tools.

**How it showed.** Once every region of a topic was split, `SkerryTopicWithoutLeader` fired on a healthy cluster. Its remedy ends in `--accept-data-loss`.

**Cause.** A log node set the gauges of a topic that had left it to 0, and went on exporting them.

**Fix** (81f3d5da). `TopicGauges` removes them. That also mends copies of the old rule.

**Test.** `TopicGaugesTest.aTopicThatHasLeftIsNotShownAsLeaderless`, seen to fail without the fix.

**Cost.** None.

**What is left.** The controller's gauges of waits stay, at 0, for dropped topics and forgotten nodes. No rule fires on them.
