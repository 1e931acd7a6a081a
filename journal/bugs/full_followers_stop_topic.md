# Two full followers stopped a topic

**Found by.** An independent test, on real processes of 0.7.0.

**How it showed.** The leader had logged an append of 1.8 MB when both followers restarted with 1 MiB free. The topic had no leader until space was freed by hand, though a flush would have freed 20 MB.

**Cause.** A replica must adopt the best log before it votes. Only a new leader could replace the append, and that needed a vote.

**Fix.** A recovering replica says when it has no room. The process that last led then withdraws the entries of its term that it never committed. Nobody else can have committed them in that term. A later leader cannot have counted its copies,
since it would then know of a later term. It keeps a change of members.

**Test.** `FullDisksTest.anAppendThatNeitherRestartedFollowerHasRoomForIsGivenUp`.

**Cost.** One field in a message. The writer sends the append again, as after any election.

**What is left.** A leader that restarts too no longer knows what it committed, and the topic waits for room as before.

**Not built.** To let the followers stop short of the append would elect the old leader with it, and no checkpoint could commit behind it.
