# The status called a used topic new, and advised empty directories

**Found by.** An independent test of [766d780a](unborn_topic_stops_backups.md), which added that advice.

**How it showed.** The children of a topic's first split had acknowledged writes, and their parent was not yet retired. The cluster restarted without two of the topic's nodes. `status` only warned, and said to start them
"even on an empty directory". Doing so left one copy, and a topic that needed `force-recovery`.

**Cause.** A topic counted as unused while its first region had no epoch, and a new controller knows no epoch that no node reports. Before that commit, the same blindness listed no problem at all.

**Fix** (3dc3161d). A topic is in use once any of its regions has a placement, which is durable. It is then reported as having lost its quorum.

**Test.** `NewTopicTest.aTopicThatHasTakenWritesIsNeverCalledNew`, which failed without the fix. The script holds.

**What failed.** The first test held the split open by failing the puts of settings, and passed without the fix. A failed put of the simulated store may land all the same. It now kills the controller.

**Cost.** None on the write path.
