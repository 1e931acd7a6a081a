# Open: `gateways_overshoot_log_reserve`

Found by an independent test, whose note follows. No fix has been tried. [Its script](../testing/known-bugs/scripts/gateways_overshoot_log_reserve.py) shows it.

Several gateways can overshoot the log's reserve in a store outage, so writes get 504 in place of a refusal.

- Kind: P4. Already admitted.
- Promise, and so expected:  (P4), when the log's disks fill, writes get 503 and leave no trace.
- Trigger: The store is down, so nothing can be flushed. Three gateways admit more between them than a log disk's reserve holds, and those writes end in doubt, with 504. Buffers and reserve are a 32nd of their defaults. --control sends one request at a time.
- Got: BUG: as the disks filled, writes got {204: 11, 503: 94, 504: 26}
- Runs: shown twice on c41f74ae, on a loaded machine. The control held in its one run.
- Cause, by reading: What is in flight is not bounded by the reserve (journal/full-log-disks.md). Needs MinIO.
- 0.5.0: not run.
