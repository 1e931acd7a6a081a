# A second death during a replay has harmless regions held

Found by the script of [a large failover](../../testing/known-bugs/scripts/fixed/large_failover_waits_for_flushes.py), which still failed in 6 of 12 runs once replays could spill to the disk.

**How it shows.** Two of three storage nodes die 150 ms apart. A read of all regions then fails for over 30 s.

**Cause.** It is not memory. All six failing runs had two or three held regions, and none of the others had any. A region is a suspect after two deaths if the second came during its replay, and `Quarantine` is as it was in 0.8.0.

**State.** Open. The first script now lets the second node live for 8 s. So changed, it showed its bug in both runs on 0.8.0, and held in five on this release. The old timing is the script `second_death_holds_regions`.

**To try.** Count deaths that are under a second apart as one, since a zone's loss looks like that. Try suspects together first, and part them only if their leader dies again.
