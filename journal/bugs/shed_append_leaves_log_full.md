# Full log disks were not freed after an append was shed

**Found by** an independent test of [be103f95](known_full_log_disks_and_restart.md). It ran that bug's script with two small writers that kept going. A follower stayed at 1 MiB free, and no write was acknowledged until space was freed by hand. Nothing was lost.

**Causes.** The guess was that a flush or its checkpoint waited behind the append. Both had in fact got through. There were two other causes.

1. A small entry was committed by a later leader, so nobody answered it. The storage node sent it again in one append with the large entry, and the leader dropped that append for lack of room. A region flushes only what it knows to be committed, so those 30 bytes pinned a segment of 20 MB.
2. A follower took part of the backlog from its reserve, and then began a new segment. The index file repeats what is uncommitted, and did not fit. A node whose index file fails takes nothing more, so the leader had no quorum and did not shed the rest.

**Fix** (74cffbf0). A client whose appends have stalled for 2 s under pressure asks how far its regions are committed, and packs those records in appends of their own, at the head of its queue.
A leader with no room answers an append of nothing but repeats by committing a no-op. The answer thus still comes from a quorum, and carries a commit point. Acknowledging straight from the question's answer would have been shorter, but has no commit point, which the check for a rolled-back log needs.

A node also puts off a new segment while its index file cannot fit. Guarding only the early roll was not enough: the test's segments fill, and roll for their size.

**Tests.** `FullDisksTest.aWriterHearsOfItsCommittedEntryThoughThereIsNoRoomToSendItAgain` and `aFollowerThatHasDippedIntoItsReserveBeginsNoIndexFileThatCannotFit` failed without the fix.
On real processes, with one or four regions and the other follower dead or restarted, writes stayed stopped in 4 of 5 runs before, and came back within 10 s in all 9 after.

**Cost.** One more quorum round for each resend of a stalled topic under pressure. No format or message changed. The first cause is mended only where both the storage node and the log's leader have the fix.

## Open: what is left

**A restarted follower can stay full.** Its recovery copies the uncommitted append whether or not it fits. Its journal is then stuck at 0 bytes free, and its last index file seems to pin the old segment. Writes go on with two replicas. That follower had not recovered after 40 s in one of five runs on real processes.

We tried having `Adoption` wait for an append that is larger than the free space, and did not land it, since its test failed all the same. That test was `checkpointsGetPastAnAppendThatTheOnlyFollowerHasNoRoomFor` with a budget of 1 GiB, so that all entries lie in one segment.
With or without that change, the *other* follower reported that its disk refuses writes, the leader did not shed the append, and **the topic stayed stopped**. That was not tried on real processes.

**A regrouped segment needs room to be freed.** That is why: the follower's entries were under 1 KiB, so its open segment was being regrouped. Once other files had taken the disk, the file of runs did not fit, and so no index file followed. No fix has been tried. One would be to let such a segment keep its entries where they are.
