# Open: `large_failover_waits_for_flushes`

Found by an independent test. No fix has been tried. [Its script](../../testing/known-bugs/scripts/fixed/large_failover_waits_for_flushes.py) shows it, and the finder's note follows.

- Kind: left open by a90baf2a. Promises: P8, B3.
- Trigger: on a slow store, two of three storage nodes die, each with a buffer half full of calm regions. No flood is needed.
- Expected: reads within seconds. Got: an export of one point from each region had no answer in 37.9 s.
- Runs: 1 of 1. Control holds (0.1 s). 0.5.0: not run.
- Cause: replay stops at 108% of the buffer, and reads need all of a region's entries in memory or in files.
