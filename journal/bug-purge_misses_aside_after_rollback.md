# Open: `purge_misses_aside_after_rollback`

Found by an independent test, whose note follows. No fix has been tried. [Its script](../testing/known-bugs/scripts/purge_misses_aside_after_rollback.py) shows it.

- Kind: erasure.
- Promise: docs/removing.md, The purge ("no node's disk then has its points"); docs/log.md, Histories (the next purge deletes the copy); .
- Trigger: a log node sets a log aside after a forced recovery, and is rolled back to 0.5.0 before `--finalize`. Then a delete is purged.
- Expected: no file holds the erased value, or the purge waits.
- Got: the purge answers 204, and the value is in `aside-….journal-1` and `aside-….index-2`.
- Runs: showed in 2 of 2; the control held in 1 of 1.
- Cause: 0.5.0's Wiper does not know `aside-` files, and nothing keeps them from being made below the finalized format level.
- 0.5.0 alone: makes no such files. Brought by 33c9b053.
