# Open: `forced_recovery_drops_writes_after_delete`

Found by an independent test, whose note follows. No fix has been tried. [Its script](../testing/known-bugs/scripts/forced_recovery_drops_writes_after_delete.py) shows it.

When the store has lost the manifest of a finished delete, `force-recovery` drops that region's later writes, though a survivor holds them.

- Kind: Loss. Already admitted.
- Promise, and so expected: force-recovery "keeps all that was flushed and all that the survivors hold".
- Trigger: The store loses the manifest in which a region recorded a finished delete, and two log disks are lost. The survivor holds a write made after that delete, but force-recovery has the region skip its whole log. --control leaves the manifest in the store.
- Got: BUG: of 1 (flushed) and 2 (written after the delete, and held by the survivor), the export has [1]
- Runs: shown once on c41f74ae, on a loaded machine. The control held in its one run.
- Cause, by reading: RecoveryBaseline.mend cannot tell which entries came before the delete.
- 0.5.0: not run.
