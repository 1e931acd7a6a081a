# A controller that had lost the log stayed active, and failed nothing over

Found by an independent test of the core, with cuts between zones.

**How it showed.** The active controller's zone lost its links to the other zones' log nodes. Every write that touched that zone's storage node got 503, for as long as the cut lasted.

**Cause.** A controller that cannot commit stops answering its standbys, so that one takes over. But this one saw no log leader, so it blamed no storage node, decided nothing, and had nothing to commit.

**Fix.** Its periodic check of the epoch counts too: unanswered for 3 s, it ends the answers to standbys. `EpochCheck` runs each second while a log node is missing, and otherwise every 5 s as before.

**Cost.** In an outage of topic 0, standbys are not ready.

**Test.** `TakeoverTest.aControllerThatIsCutFromOneRoleGivesWayOnce`.

An independent check saw the takeover come with the standbys restarted during the cut, and after 15 s without a quorum. In the second case the standby goes by the word of the log nodes that miss the controller. In the model, whose log sends no heartbeats, it never comes.
