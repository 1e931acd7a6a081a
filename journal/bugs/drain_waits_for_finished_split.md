# An empty log node's drain got no answer in a store outage that met the end of a split

**Found by.** An independent test of [3dc3161d](drained_founders_block_split.md), which caused it. No release has it.

**How it showed.** The store went down as a split's last change of settings was put. An idle spare showed as `drained`, but its drain was answered only once the store was back. A run of splits on a slow store delayed drains by seconds too.

**Cause.** A drain waited for any change that the splitter was storing. The one that ends a split names no founder, and is tried again in each tick, just before the drains are looked at.

**Fix** (c6ad83f2). The splitter keeps the founders that each split proposes, until its put ends. A drain waits only if its node is among them. A drained node is not proposed again, so later splits do not prolong that.

**Test.** `NewTopicTest.aDrainDoesNotWaitForASplitWhoseEndCannotBeStored`, which failed without the fix. The script holds, and so do the test and the script of the earlier bug.

**Cost.** None.

**What is left.** Founders are proposed before it is known whether a split needs a topic, so a drain can wait for one put that does not name its node.
