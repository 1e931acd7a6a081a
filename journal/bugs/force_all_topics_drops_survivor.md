# `force-recovery --all-topics` left out a demoted survivor

Found by an independent test of the log.

**How it showed.** `l3` was demoted, and then the other two disks were lost. The command passed over `l3` although it was named, exited with 0, and `l3` deleted the only copy of 400 points.

**Cause.** The plan took the named nodes among each topic's voters, and a demoted voter is a learner. The command that the nodes print named only voters too.

**Fix** (33c9b053). Both go by the members. The whole plan is checked and printed before any topic is forced, with the nodes that it leaves out, and without `--accept-data-loss` that is all that happens. A name that is no topic's member is
refused. Topics that a split has ended are no longer in the plan. A node that is left out [sets its log aside](old_disk_after_forced_recovery.md) and does not delete it.

**Test.** `ForcedRecoveryTest`. The plan was private to the command before, so the test could not run on the old code. The script showed the loss there.

**Cost.** With plain `--all-topics` a demoted node must now start again, if only on an empty directory. A topic in the middle of a replacement has four members and can go on with three, so the command asks for it to be forced first.

**Not chosen.** Dropping the fourth by rule: the store cannot say whose disk is left. Four voters: the argument for [changes of members](../log-quorum.md) rests on three.
