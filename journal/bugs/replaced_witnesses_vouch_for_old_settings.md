# Log nodes that topic 0 had left vouched for replaced settings

Found by an independent test of the [lease on the settings](cut_storage_drops_backfill.md).

**How it showed.** A gateway was cut from the controller and one witness. The other two were drained, and then lost the controller.
20 s after the lookback and the retention were lengthened, the gateway was ready, summed 1 for 2, and refused a backfill with 400.

**Cause.** Only the controller tells a node who the witnesses are. Any log node answered, but a change waits only for the present witnesses.

**Fix** (d113b881). A log node answers only while it is a voter of topic 0 that leads or has just heard from the leader. Membership alone is
not enough, since a node that is replaced while cut off never learns of it. The gateway now falls back on the store.

**Test.** `CutOffNodesTest.logNodesThatTopic0HasLeftVouchForNothing`, for drained nodes and for nodes replaced while cut off. Both failed without the fix.

**Cost.** While topic 0 has no leader the lease rests on the store. If that is down too, nodes stop serving after 5 s.

**Dropped**, unbuilt: keeping the witnesses in the settings, with each change witnessed by the set before. A lost majority would block changes for good.

**Pauses.** A replica notices a lost leader by counting ticks, so two that were replaced while paused woke and renewed a lease on old settings
(`norDoThoseThatWereReplacedWhileTheyWerePaused`). Timing the leader's last message by the clock would not do, since the messages that waited through the pause look fresh. A witness now
answers only if its last eight heartbeats, due within 2 s, took under 3 s by the clock. That covers a starved process too. The cost is 2 s without its answers after a pause of over 1 s.
