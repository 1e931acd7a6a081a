# A follower on a slow link stayed a voter

**Found by** an independent test, as a regression from dc91e5b1. One follower's link fell to 10 Mbit/s under 16 MB/s of writes. When the other died 10 s later, the topic stopped beside an idle spare.

**Cause.** A leader demoted only the silent, and a busy connection is not silent. Nothing looked at how far behind the follower was.

**Fix** (06cd9d09). `Lag` times how long a follower takes to sync an entry that the other two have committed. At 1 s it is not in sync, and at 2 s it is demoted by the usual steps.
The measure is relative, so links that are all slow demote nobody. It remembers the last entry's time, so a steady lag does not get the follower promoted between two entries.
A follower that only lacks room for an append keeps its vote, which may be needed to overwrite that append.

**What failed.** At first every tick of lag counted. `ErasureTest` then failed: a follower 5 s away, with no backlog, was demoted and so not ready, and the purge waited for it.
Now a tick counts only while the connection is busy or the follower is over a page behind.

**Tests.** `SlowVotersTest.aFollowerOnASlowLinkIsDemotedAndASpareStandsInForTheNextToDie` and `aFollowerWithASteadyLagStaysDemotedUntilItKeepsUp` failed without the fix. The script shows a pause of 4 s and only 204s, as 0.5.0 did.

**Cost.** A follower that takes 2 s longer than the other over one large entry is demoted and promoted again, which leaves two small objects in the store. If the demotion itself waits behind a large entry, it is called off and tried again every 2 s.

**What is left.** The controller does not replace a node for a slow link. If the slow learner answers a pre-vote in time after a second death, it is promoted before a spare is sought, and the topic runs at its pace.
