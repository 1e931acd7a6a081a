# An entry behind one disk's damage did not fill the gap in another's log

**Found by.** An independent test of [the fix for damaged disks](forced_recovery_loses_sound_neighbours.md), which left it. 0.7.0 has it too.

**How it showed.** One survivor had a whole log with one damaged entry. The other had that entry behind damage in its journal. The forced recovery lost it.

**Cause.** A remnant counted only where it reached beyond the best log, and was then deleted.

**Fix.** Before a damaged replica ends its recovery, forced or not, it copies out the remnant's records that the adopted log has committed. Any record of a region's present owner will do, since an owner sends the same bytes for a sequence each time.
An earlier owner's may have been refused. It counts only if the remnant also has each later claim, and the first record after it.

**Test.** `SalvageTest.anEntryBehindOneDisksDamageFillsTheGapInAnothersWholeLog`.

**Cost.** That recovery writes up to a segment more.

**What is left,** from reading. An earlier owner's record is not used if the damage took a later claim, or the remnant ends before both the log and the next owner's first record.
