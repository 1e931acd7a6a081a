# A second death during a replay has harmless regions held

Found by the script of [a large failover](../../testing/known-bugs/scripts/fixed/large_failover_waits_for_flushes.py), which still failed in 6 of 12 runs once replays could spill to the disk.

**How it shows.** Two of three storage nodes die 150 ms apart. A read of all regions then fails for over 30 s.

**Cause.** It is not memory. All six failing runs had two or three held regions, and none of the others had any. A region is a suspect after two deaths if the second came during its replay, and `Quarantine` is as it was in 0.8.0.

**State.** Open. The first script now lets the second node live for 8 s. So changed, it showed its bug in both runs on 0.8.0, and held in five on this release. The old timing is the script `second_death_holds_regions`.

**Why it stays.** Suspects are tried within seconds wherever a node can be spared, so only the last node is left. There the controller sees the same as in `QuarantineTest.withNoRestartsAtMostThreeNodesDieAndNeverTheLast`: a second leader dies within a second, during its replay. Counting those deaths as one, or trying the suspects together, would let a harmful region end the last node too. Neither was built. Starting either dead node ends the hold.
