# Open: `forced_recovery_drops_sound_entries`

Found by an independent test, whose note follows. No fix has been tried. [Its script](../testing/known-bugs/scripts/forced_recovery_drops_sound_entries.py) shows it.

When every replica has lost one log entry, `force-recovery` drops all unflushed writes of its region.

- Kind: Loss. Already admitted.
- Promise, and so expected: force-recovery "keeps all that was flushed and all that the survivors hold".
- Trigger: One unflushed entry is damaged on all three log disks. After force-recovery the region has lost all its unflushed writes, before and after that entry, though all three survivors hold them undamaged. --control damages one disk only, and forces all the same.
- Got: BUG: of 0 (flushed), 1 (before the damaged entry) and 2 (after it), the export has [0]
- Runs: shown twice on c41f74ae, on a loaded machine. The control held in its one run.
- Cause, by reading: RecoveryBaseline.mend skips the whole log of the region.
- 0.5.0: not run.
