# Open: `purges_fail_slow_backup`

Found by an independent test, whose note follows. No fix has been tried. [Its script](../testing/known-bugs/scripts/purges_fail_slow_backup.py) shows it.

A slow backup fails if erasures make one region start again 20 times.

- Kind: Promise. Already admitted.
- Promise, and so expected: a backup "finishes however slow it is".
- Trigger: Customers are erased one after another while a backup reads through a slow link. A purge overrules the backup's hold, so the region starts again each time, and the 20th start fails the backup. The link is as slow as it takes for one erasure to finish before each file is read. --control deletes without purging.
- Got: BUG: beside 20 erasures the backup exits 1: skerry: regions/0/1-58.data is missing from the source
- Runs: shown once on c41f74ae, on a loaded machine. The control held in its one run.
- Cause, by reading: Purges overrule holds, and Copier.ATTEMPTS is 20.
- 0.5.0: not run.
