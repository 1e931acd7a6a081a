# Open: `known_storage_dies_in_store_outage`

No fix has been tried. [Its script](../testing/known-bugs/scripts/known_storage_dies_in_store_outage.py) shows it, and the finder's note follows.

- Kind: hang for the length of the outage (two tolerated faults, default settings)
- Promise: P8, W12
- Trigger: the store is down, and one of two storage nodes dies; --followers 0.
- Expected: writes go on until buffers fill.
- Got: every shuffled write gets 503 for all 45 s.
- Runs: showed in 2 of 2; the control held in 1 of 1. Commit 835166c9.
- Cause: Failovers needs the store before it takes writes for a flushed region (docs/storage.md; not traced).
- A fix would have to: claim and log first, and load the manifest later.
- Same mistake elsewhere: not looked for.

Admitted in the journal or the manual, and shown on real processes by an independent test. Run again apart from its finder, at 835166c9: it showed in 1 of 1, and its control held in 1 of 1. It takes about 53 s.
