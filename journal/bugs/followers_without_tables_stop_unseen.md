# Followers without tables stopped unseen

**Found by.** An independent test, on real processes of 0.7.0.

**How it showed.** Followers whose tables did not fit went on answering reads from their last manifest, and `status` showed no problem. A failover to them in a store outage failed reads.

**Cause.** Followers' tables give way to leaders', which can last. Nothing reported it, and the rule for sizing left followers out.

**Fix.** Such a follower leaves reads to the leader, and its node reports it, so `status` names the nodes and the remedy. Sizing counts followers.

**Test.** `TableMemoryTest.aFollowerWithoutRoomForItsTableSaysSoAndLeavesReadsToTheLeader`.

**Cost.** Leaders answer those reads.

**Not built.** A second allowance for followers would cost every node another three quarters of its write buffer, also where there are none.

**What is left** (`followers_without_tables_stop`). Such a follower still stops, since a node has no more memory to give. From 0.9.0 it [keeps the table on its disk](../leading-without-the-store.md), so a failover to it needs no store.
