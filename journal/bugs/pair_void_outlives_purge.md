Superseded by [one rule that goes by timestamps](../ha-pairs-by-timestamps.md).

# A purge left the labels of a pair that had no point

**Found by** an independent test of 38744298, which brought it. A pair was deleted by the times that an export showed. The delete said `purged`, and look-ups still listed the series' label values.

**Cause.** The other replica's last sample lay just outside the range, under a [void](pair_delete_uncovers_twin.md). A purge went by the range, so the sample and the void both stayed.

**Fix** (87aa186a). A purge first looks beside the ends of its deletes for voids with no unmarked point at their time (`BuriedTwins`). It rewrites their files oldest first, so a sample goes before its void, and no step
changes what shows. A merge that would end a tombstone before any purge does the same among its inputs.

**Tests.** The simulator's `PairsTest.aPurgeLeavesNoLabelOfAPairThatWasDeletedByItsShownTimes` has six numbers of later flushes. The four that it had at first all failed without the fix.
The seeded comparison with `PairModel` checks that no step changes a read. There is no script, and it was not shown on real processes.

**Cost.** Only in a cluster that has had a replica label. Until its twins are gone, each step of a purge searches the files within 38 hours of each bound, and a damaged one among them holds it up. A file with twins
may be rewritten once more. None of that was measured.

**What failed.** The first version rewrote one group at a time. Where a merge had moved the voids beyond the tombstone's files, and the rewrite left none of those, the tombstone ended and the voids stayed.
Such a group now takes the next one with it.

**What is left,** from reading. A void can still outlast its tombstone if it has been merged beyond the tombstone's files, and an ordinary merge or retention then leaves none of those before the purge.
A delete without bounds removes it.
