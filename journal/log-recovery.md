# Log recovery: every start, both peers, the best whole log

## The problem

Raft assumes that a disk never forgets. Ours may come back old or empty (P6), and a replica cannot
tell an old disk from a good one. It may then vote twice in a term, or help elect a leader that lacks
an entry which it had helped to commit.

## The protocol, and why each part is there

Whatever a replica promised, it promised to a peer. So it asks both with a fresh nonce, takes the
highest term and the best log of the three, syncs them, and abstains in that term.

| Choice | Other option | Why |
| --- | --- | --- |
| Recovering peers answer too | Only healthy peers answer, as in Viewstamped Replication | Three nodes that restart together would wait for each other for ever |
| Votes are not stored, only terms | Store `votedFor` | A replica abstains in every term it hears of at start, so the stored vote would never be read |
| The leader opens a new session with a peer that asks to recover, and answers echo the session | Compare incarnations | Incarnations are random and have no order, so a late answer from the old process would look like news |
| The best log is pulled in pages, in place | Copy it aside and swap | The best log holds all that was committed, so whatever conflicts with it may go at any moment |
| A torn or damaged journal is just an old disk | Repair the journal in place | The recovery exists anyway. Damage only adds a mark, and two marked disks make the topic wait |
| Birth is stored once all three founders have synced a first record | Store it when the cluster is formatted | A crash between the two would leave three blank disks and a birth record, which must never start |
| Replace a voter by shrinking to two, then growing | Grow to four, then shrink | With four voters, one of them dead, "ask everyone" cannot finish, and a second quorum rule would be needed |

These were reasoned out before the code, and the rejected options were not built.

## What the seeds found

The first version passed 150 seeds of `ChaosTest` at once, and failed 11 of the next 7,850. None lost
data. All were topics that waited for ever, from two causes.

**A new learner counted as a lost disk.** With two voters, the learner is a witness, since the next
step may promote it. If the learner had just been swapped for a blank one and a voter was wiped, that
made two blank disks. Now a learner is *nominated* only once it has caught up, and only a nominated
learner is a witness.

**Two replicas stuck "copying the log" of the third.** My first guess was that the third had a
damaged entry whose only other copy lay in a peer's unapplied tail. That can happen, so snapshots now
carry the ends of recent terms, which lets a peer apply its tail. But the seeds still failed. The
trace showed no damage at all. I had argued that deleting a segment needs no record, because the
checkpoint that freed it is committed and any leader will apply it. But after a restart the checkpoint
was in the tail, not known to be committed, so the trimmed entries looked lost. The peers would not
finish recovering without them, and without the peers nothing could be committed.

| Fix | Verdict |
| --- | --- |
| Infer the trim from a checkpoint in the tail | Wrong if a file vanished for another reason, and the wrong floor would spread to peers and delete data |
| Journal a record before deleting | A full disk could never be freed |
| Two small files, overwritten in place before deleting | Chosen: one more sync for each round of deletions |

After that 30,000 seeds passed.

## What the seeds did not find

Ten rules were then removed one at a time, against 2,000 seeds and the scenario tests. Only three
removals were caught: adopting no log (269 seeds), acknowledging before the sync (111) and not
recording floors (3). The other seven need a rare order of messages: the vote floor (two ways), old
acknowledgements, committing an earlier term's entry, the stored position in votes, removal with gaps,
and the confirmation round. `ReplicaRulesTest` now scripts each against one real replica, and catches
all seven.

## The price

One dead replica and one restart stop a topic until the dead one returns, even empty. A log node cannot
start while the object store is down. And damage is found only by reading, so a flipped bit in a cold
file counts as the one bad disk for as long as that file is retained.

## A recovery that did not end

At 61e3349, seed 4018214 was the one failure in over 40,000. `l1` came back with an old disk, and `l2` and `l3` then lost power
while it was recovering. `l3` recovered at once, but the other two stayed in "copying the log of l3" for good.

We first suspected the timeout in `Adoption`, and then that entries were lost. Printing the gaps showed neither. Both were
fetching the entries of a snapshot at index 349, while the restarted `l3` knew only 348 to be committed. It held entry 349, but
serves only what it knows to be committed, and could learn no more without a quorum. A replica kept the first snapshot that it was
offered, so it ignored `l3`'s later offers.

An earlier snapshot now replaces a later one that is still being fetched. That is the state that the two offers would have left had
they arrived in the other order. The seed passes, with its read-back. The case has no scripted test yet, and any change to random
draws loses the seed.
