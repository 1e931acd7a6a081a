# Open: `refused_manifests_stop_shuffled_writes`

Found by an independent test. [A quota in the log](../quota-in-the-log.md) was tried, and lost. [Its script](../../testing/known-bugs/scripts/fixed/refused_manifests_stop_shuffled_writes.py) shows it, and the finder's note follows.

- Kind: P8, left open by a90baf2a.
- Trigger: the store refuses one region's manifests and takes its files, and a light sender grows the region until it closes.
- Expected: requests that are mostly for other regions go on. Got: 26 healthy rows get 204, and 503 with one row for region 0.
- Runs: 2 of 3; why the third held was not looked into. Control holds. 0.5.0: not run.
- Cause, by reading: only failed uploads of files count in `Flusher.fails`, so the region is never taken for stuck.
