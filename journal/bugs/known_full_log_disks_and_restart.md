# Two full log disks and a restart waited for an operator

**Found by** the project's own flood tests ([the account](../full-log-disks.md)), and shown on real processes by an independent test. The leader had logged 1.8 MB when other files filled both followers' disks, and one follower restarted. Nothing was written or read until space was freed by hand.

**Causes.** There were two, and the note knew of one.

1. Checkpoints lay behind an append that no follower had room for. A leader sheds such an append by having a follower elected, but that took the other follower's vote, and that one was recovering. The leader's own log was longer, so it refused its vote.
2. With that mended the script still hung. A flush ends at the last entry that the region has *sent*, so it waited for the append, which waited for the room that the flush was to free. Any region with a write in flight as the disks passed the reserve had this, with no restart at all.

**Fix** (be103f95, 6e833bba). In the election that it asks for, the leader votes as if it lacked the entries that it logged itself and has not committed. And a region that the log asks again to flush, while its topic is closed, freezes what is committed.

**Why the vote is safe.** Raft's rule is there so that a new leader has every entry that was committed with the voter's help. As leader, this process committed nothing past its commit index, and it commits nothing once it has taken the later term.
As a follower it helps another leader to commit only by taking an entry of that leader's term. That entry is then committed and stays, so the log no longer ends in its own entries, and the waiver does not reach past it.
This holds over several terms in a row, which the script needs: its leader loses its quorum and is elected again. It is not stored, so after a restart the whole log counts. The quorum is unchanged.

A leader guesses that a follower which has not answered is as roomy as itself. When the lead came back, it would thus log the same append again. So after giving one up it guesses nothing, until a quorum has reported room.

**Not built.** A recovery that stops at the leader's commit index would need a new field, and would not help if the other follower is dead. The vote covers both.

**Tests.** `FullDisksTest.checkpointsGetPastAnAppendThatTheOnlyFollowerHasNoRoomFor`, with the other follower dead or restarted and the leader elected again or not, and `MemoryTest.aFlushThatAFullLogAsksForDoesNotWaitForTheAppendsThatItHasNoRoomFor`.
All failed without the fix. The log's own tests had missed the second cause since their stand-in for a storage node flushes what is committed. The script holds, with and without its control.

**Cost.** The topic waits about 4 s before the election, while the follower tries the last of its reserve. Such a flush's manifest carries the definitions of keys, as that of a region behind its log does. No format or message changed.

**What is left** (by reading). If both followers restart, neither can vote until it has the append. If the append is an earlier leader's and one follower is away, nobody can know that it is uncommitted. Both wait for space.
