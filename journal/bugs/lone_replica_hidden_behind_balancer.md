# Up to half of a lone sender's samples were hidden after an upgrade

**Found by** an independent test of [1becb845](pair_backlog_counted_twice_before_finalize.md), which brought it. One sender with the replica label wrote through a gateway of 0.5.0 and a new one in turn.
Of 100 samples, 2.5 s apart and stamped in whole seconds, 50 showed, also after the finalize. At 15 s with up to 3 s of jitter, 3,997 of 4,000 did.

**Cause.** Each half has a steady step of two intervals. Once a sample was a little off the middle, `Beats` took the halves for two senders, and the unclaimed half hid the other.

**Fix** (963ad383). `Beats` is gone. An unclaimed point hides a claimed one only if it is a correction. The script holds with and without its control.

No certain evidence was found to put in its place. Times and values are the sender's to choose. The order of writes is no proof either: if some of one sender's requests fail at the old gateway
and are sent again to a new one, all its unclaimed points come before its first claim, as with a pair's backlog. Files do not keep that order anyway.

**Cost.** Two bugs are open again, and their scripts are back: [a backlog](pair_backlog_counted_twice_before_finalize.md) and [a pair on gateways of both releases](pair_counted_twice_by_old_gateway.md) count twice.
A sample too many was judged better than an acknowledged one that never shows.

**Tests.** `PairReadsTest.aLoneReplicaLosesNothingToGatewaysInTurn` failed in five of its six cases without the fix. The older test picked gateways only at random.
Two tests demanded that unclaimed points hide a claimed twin. With claims they now demand that every sample shows, and with marks they are as they were.
