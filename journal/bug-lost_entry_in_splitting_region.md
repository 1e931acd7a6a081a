# Open: `lost_entry_in_splitting_region`

Found by an independent test, whose note follows. No fix has been tried. [Its script](../testing/known-bugs/scripts/lost_entry_in_splitting_region.py) shows it.

- Kind: flushed points stay unreadable (the damage itself is outside the fault model). What is left of `known_entry_damaged_on_all_replicas`.
- Promise: docs/runbook.md, Lost quorum ("The command then names that region, which goes on from its manifest").
- Trigger: every replica lacks an unflushed entry of a region whose split is unfinished. The split is accepted while the entry is lost (the region shows as `active`), and can then never finish.
- Expected: after force-recovery the flushed point can be read.
- Got: the command prints "region 0 loses all its unflushed writes" and exits 0. The region stays `splitting`, and reads get 503, after two forced recoveries.
- Runs: showed in 2 of 2, and in an earlier draft; the control held in 1 of 1.
- Cause: `RecoveryBaseline.prepare` mends only `layout.leaves()`, which leaves out a parent, while `regionsWithLostEntry` names it.
- 0.5.0: has no way out for any region. 408f36d9 did not bring it, but misses it.
