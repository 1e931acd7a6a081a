# Open: `twin_purge_merges_across_lapse`

Found by an independent test. No fix has been tried. [Its script](../testing/known-bugs/scripts/twin_purge_merges_across_lapse.py) shows it, and the finder's note follows.

- Kind: wrong answer (leftovers show again, for good). A hole in the lapses change; 0.5.0 always shows them.
- Promise: files with different numbers are not merged (docs/files.md); leftovers stay hidden (docs/removing.md).
- Trigger: HA pairs. A pending delete covers exactly the region's one group from before the lapse; a later bounded delete has twins in that group and in the next, from after the lapse; a purge.
- Expected: nothing shows of the lapsed hour. Got: nothing before the purge, then 100 for 200, in a series that neither delete names.
- Runs: 2 of 2; control held 1 of 1.
- Cause (by reading): `TwinPurge.nextInputs` adds the next group whatever its number, and `Compaction.lapsesBefore` takes the highest. Taking the lowest would hide backfills, so the groups must not be joined.
