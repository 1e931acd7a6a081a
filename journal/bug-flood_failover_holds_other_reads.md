# Open: `flood_failover_holds_other_reads`

Found by an independent test, whose note follows. No fix has been tried. [Its script](../testing/known-bugs/scripts/flood_failover_holds_other_reads.py) shows it.

After a failover between nodes with flooded regions, reads of calm regions wait for flushes, or fail.

- Kind: P8. Already admitted.
- Promise, and so expected:  (P8), one region's backlog must not starve the others.
- Trigger: Two storage nodes each have a flooded region, on a slow store. One dies. The other has no room to replay its regions, so reads of a region that was never flooded wait for flushes of the floods, or fail. --control has no floods.
- Got: BUG: after the failover, reading a point from each of two calm regions had no answer in 34.8 s
- Runs: shown twice on c41f74ae, on a loaded machine. The control held in its one run.
- Cause, by reading: Replay stops at 78% of the buffer. The store here takes 128 KiB/s.
- 0.5.0: not run.
