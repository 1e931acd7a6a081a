# One log node without the store blocked repairs and drains

**Found by** an independent test of the log and the controller, on 0.7.0. A log leader could not use the object store, and a follower died. The topic stayed at two copies beside two spares, and a drain of the leader never returned.
If the chosen spare lacked the store, the controller waited for it for good. Only the node's own log named the cause.

**Cause.** Each change of members goes through the leader's link to the store, and a spare starts its replica only once it has read of it there. The controller knew of full log disks, but not of this.

**Fix.** A log node says in its status when it has tried in vain for 5 s to read the store, or to change members there. The controller then does three things.

- It has such a leader hand over to a voter that has not said so, if the topic needs a change or is short of a replica.
- It passes over such a spare, as it does a full one, also as a new topic's founder.
- It names the node in `/admin/problems`.

The rules of Raft and of changing members are untouched.

**Rejected.** A leader that hands over by itself. It cannot know that its followers lack the store too, so in an outage the lead would go round for as long as a change was due. The controller stops once each voter has said so.

**Tests.** In `CutLogNodeTest`, `aDeadFollowerIsReplacedThoughOneNodeLacksTheStore` and `aLeaderWhoseStoreHangsCanBeDrained` failed without the fix. `theLeadComesToRestIfTheStoreFailsForAll` guards against the round.

**Cost.** One more field in a log node's status, which 0.7.0 skips. An outage of the whole store costs a topic that needs a change up to two hand-overs.

**Limits.** An idle log node reads the store once a minute, so it may take that long to notice. By reading, the controller also waits for a spare that is cut from the topic's leader alone. We did not try that.
