# After a salvage the cluster never started, if two regions had lost an entry

**Found by.** An independent test of the salvage, on real processes.

**How it showed.** Two log disks are lost, and the survivor has one bad byte in a write that reached two regions. After `force-recovery`, with an empty replica leading, every node stayed unready and nothing was logged.
The script, which tries eight starts, showed it in 3 runs of 3.

**Cause.** `Backfill` has one source for all regions and two fetches in flight, and turned to the next peer at each empty answer. So it asked the survivor for the two lost entries and the other empty replica for the control region, for ever.
It also began again at the first region in every tick, so many lost entries or a slow link kept it from the later regions.

**Fix** (f48fad80). It works in rounds. A source is asked for every gap, and only then is the next peer tried. A silent source is still left after a second.

**Tests.** The cases of `SalvagedRegionsTest` with 30 lost entries and a slow link failed without the fix. The script holds, with and without its trigger.

**Cost.** A gap that the source lacks waits until the source has supplied the others, and then for the next tick.

**Tried in vain.** A test with two lost entries passed without the fix, on 80 seeds. Only the script shows that case.

**Not chosen.** Preferring a peer that has not said that it lacks the entry. A dead peer never says so, and would be preferred for ever.
