# A storage node that was slow only towards the log was never set aside

Found by an independent test. **Fixed in 2e060d96,** with [the cut link](known_storage_cut_from_log_leader.md), which has the design and the cost.

**How it showed.** One of four storage nodes lost a fifth of its packets to the log nodes. It kept its regions, and the mean wait of writes went from 24 to 82 ms.

**Cause.** Only gateways timed storage nodes, and their links were sound.

**Fix.** A storage node whose wait or lost packets stand out measures its links to the log, with TCP's counts in both directions and its round trip (`LinkFault`).

**Tests.** `BlameForLinksTest.aStorageNodeThatLimpsOnlyTowardsTheLogIsSetAside` failed on the code before the fix. `lossOnEveryLinkToTheLogSetsNobodyAside` guards against false alarms. The script held in three runs of three, after it had shown the bug on the old code.

**What failed first.**

- With 5% loss on every link, the log leader was set aside: one of two idle links had lost nothing by chance, and half was enough. Loss now takes more than half of the other links to be sound.
- 28 pings a round were too few to show 10% loss on an idle link reliably, so there are 47. Even then the link to the leader once looked sound while those to both followers were proven bad. So a node with most of its links bad is set aside whoever leads.
- A round trip of 0 stood for "unknown", so no witness of the simulator counted as prompt.

**Left.** Loss only on the way from the log to a storage node starts no measurement, unless something else makes it a suspect. Writes do not wait for that direction, since the log sends its receipts to the gateways. That node's reads do.
