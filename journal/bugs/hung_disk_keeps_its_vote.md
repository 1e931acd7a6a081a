# A log node whose disk hung kept its vote

**Found by** an independent test of the log and the write path. A follower's file system was frozen. It stayed a voter, in sync and ready, and when another died 40 s later the topic stopped beside an idle spare. A disk that failed every write did the same.

**Cause.** Any answer counted as life, and "in sync" allowed a lag of 4 MiB of any age.

**Fix** (06cd9d09). A journal that has had records to write for 3 s and has finished no write is *stalled*. The node then

- is not ready, and hands over the topics that it leads;
- says so in each answer to a leader, which demotes it, in idle topics too;
- answers no pre-vote and offers itself as no spare, so it is not promoted for a dead voter;
- reports itself short of room, so the controller replaces it after `--replace-log-after`.

A leader whose only partner is stalled seeks a spare itself, since that partner still answers and no election would come.

**Dropped on paper.** To have a stalled node fall silent is simpler, but disks that all stall together would then lose their leaders, and reads with them. To go by [lag](slow_log_follower_never_demoted.md) alone misses idle topics.

**Tests.** `SlowVotersTest.aNodeWhoseDiskHangsLosesItsVoteInIdleTopicsToo` and `aSpareStandsInWhenOneOfAPairHasItsDiskHang` failed without the fix, each for a leader and for a follower. `disksThatAllStallTogetherChangeNoMembers` guards the other side.
In the script writes resume within 1 s. With `--read-only`, run on an earlier form of the change, they did too, and the spare had replaced the node before the second failure.

**Cost.** One more field in a follower's answer; both ends need 0.6.0. A node is unready while one write takes over 3 s.

**What is left.** A node with nothing at all to write does not learn that its disk hangs until it has.
