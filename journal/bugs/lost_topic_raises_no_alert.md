# No critical alert fired when all replicas of a topic were down

Found by an independent test of the operator's tools.

**How it showed.** With all three log nodes down, every write failed for 100 s, and only `SkerryProcessDown` warned.

**Cause.** `SkerryTopicWithoutLeader` read a gauge that only the topic's replicas export.

**Fix** (81f3d5da). The rule also reads the controller's count of leaderless topics, unless a replica names one.

**Test.** `ExampleAlertsTest.theyFireForALostTopicAndForDamageAtAStart`, seen to fail without the fix.

**Cost.** Users must take the new deploy/alerts.yml.

**Wrong turn.** The rule seemed not to fire in its test. promtool 2.42 has no default for a case's `interval`, so every sample lay at time 0.

**Considered and dropped.** The controller's count alone, which is simpler, but does not name the topic and is silent without a controller. `SkerryTopicLeaderWaits` and `SkerryTopicOverBudget` stay as they are: without a replica there is no leader to wait, and nothing grows.
