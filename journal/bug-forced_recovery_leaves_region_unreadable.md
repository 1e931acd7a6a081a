# Open: `forced_recovery_leaves_region_unreadable`

Found by an independent test, whose note follows. No fix has been tried. [Its script](../testing/known-bugs/scripts/forced_recovery_leaves_region_unreadable.py) shows it.

If the survivor of a `force-recovery` lacks one entry, its region's flushed points stay unreadable after that recovery.

- Kind: Unreadable. Already admitted.
- Promise, and so expected: force-recovery keeps all that was flushed, and the topic goes on.
- Trigger: Two log disks are lost while the third lacks one unflushed entry, which it would have fetched from them. force-recovery exits 0 and names no region, but the region's flushed points cannot be read until the cluster is stopped and forced a second time. --control leaves the survivor's entry sound.
- Got: BUG: 20 s after the cluster is back, an export of the flushed point gives (503, '{"status":"error","errorType":"unavailable","error":"region 0 cannot be read: storage node 127.0.0.1:9441 does not lead it"}\n')
- Runs: shown once on c41f74ae, on a loaded machine. The control held in its one run.
- Cause, by reading: The command sees only the store. A damaged entry stands in for one that was being fetched. The runbook's second forcing was not run.
- 0.5.0: not run.
