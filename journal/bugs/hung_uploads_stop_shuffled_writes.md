# Open: `hung_uploads_stop_shuffled_writes`

Found by an independent test. [A quota in the log](../quota-in-the-log.md) was tried, and lost. [Its script](../../testing/known-bugs/scripts/fixed/hung_uploads_stop_shuffled_writes.py) shows it, and the finder's note follows.

- Kind: P8, left open by a90baf2a.
- Trigger: PUTs of one region's files hang, and a light sender grows the region until it closes.
- Expected: requests that are mostly for other regions go on. Got: 26 healthy rows get 204, and 503 with one row for region 0.
- Runs: 1 of 1. Control holds. An earlier form, which grew the region by shuffled writes for 70 s, held. 0.5.0: not run.
- Cause, by reading: a region counts as stuck only after three failed flushes and another region's success, and a hung upload takes long to fail.
