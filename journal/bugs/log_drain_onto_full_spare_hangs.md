# A drain onto a full spare neither ended nor said why

**Found by** an independent test. `drain l1` gave no answer in 60 s when the only spare log node had a full disk.

**Cause.** A drain counted the nodes that were up and not drained, whatever their room.

**Fix** (e207bfd0). It gets 409, which names the disks, if for one of the node's topics every possible taker has under two reserves free. If they fill up later, the waiting call gets 409 after `--replace-log-after`, and the drain goes on once there is room.

**Tests.** `TopicKeeperTest.aDrainIsRefusedIfTheOnlySpareIsFull` and `aDrainSaysWhyItStopsIfTheOnlySpareFillsUp`. Both failed without the fix. The script holds, with and without its control.

**Cost.** A drain is refused even if the copy would fit in what the spare has left. Nodes of 0.5.0 count as having room.
