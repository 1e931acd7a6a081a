Still open. [A later record](../forced-recovery-asks.md#two-cases-that-cannot-be-mended) has what was done about it.

# Open: two cloned voters make two quorums

Admitted in the manual, and shown on real processes by an independent test. The loss is now noticed, but not prevented, so [its script](../../testing/known-bugs/scripts/limits/known_two_cloned_voters.py) still shows it.

**How it shows.** A site with two voters, a storage node and a gateway is cut off, from the store too. Both voters are started elsewhere from copies of their disks. Both sides give 204.

**Cause.** The originals learn of their successors only from the store or a third node, and reach neither.

**What changed** (5aaa3db6). Once the link was back, reads used to give 200 without the old side's write. Now the new side [asks the old side's gateway](known_short_rollback_restarted_writer.md) again, finds a commit that its log
has not passed through, and stops the topic. The script's export gets 503, with the cause. The originals' directories still hold the write. The topic serves until the witness is heard.

**Why it cannot be prevented within the promises.** No message passes between the sides, so each must act on what it sees alone.

- The old side sees what it would if the store were down and the third voter dead. Writes must go on without the store, and with one voter dead. So it acknowledges.
- The new side sees what it would if two machines had lost power and their disks had been moved: a copy of a running disk is the same as a disk after a crash, and both old addresses are silent.
  A topic must survive any number of crashes, and a process takes over from an unreachable one. So it acknowledges.

One of these must be given up. Neither way was built:

| Way | Price |
| --- | --- |
| A lease, renewed through the store or by all three voters | Writes stop when a log node is down during an outage of the store, and what is committed depends on a clock |
| A second voter that moves from a silent address waits for an operator | A cluster whose addresses change after a loss of power does not come back by itself. Silence is no proof |

Neither would mend this script, whose operator is asked and answers wrongly, unless a lease overrode the answer. The new side would then wait out the lease, and the old side stop when it ended.
But the old side cannot tell its cut from an outage of the store beside one dead voter, so every such outage would stop writes, and a paused clock would still let both sides acknowledge.
