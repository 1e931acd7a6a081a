# Open: `known_full_log_disks_and_restart`

No fix has been tried. [Its script](../testing/known-bugs/scripts/known_full_log_disks_and_restart.py) shows it, and the finder's note follows.

- Kind: hang until an operator frees space
- Promise: P6, W5, L6
- Trigger: --disk-reserve 4MiB on 96 MiB disks. A 1.8 MB append is in flight when other files fill both followers' disks to 1 MiB, and one of them restarts.
- Expected: a flush frees the 20 MB that the log holds, as in the control.
- Got: no write or read for all 60 s: the restarted node fills its disk to 0 ("recovering: syncing its log") and the other declines the append. It resumes once space is freed by hand.
- Runs: showed in 2 of 2; the control held in 1 of 1. Commit 835166c9.
- Cause: Recovery must take the uncommitted append whatever its room; DiskSpace.forBlockingAppends has the other follower decline it; checkpoints wait behind it.
- A fix would have to: let a leader shed an append that no quorum has room for, also while a replica recovers.
- Same mistake elsewhere: not looked for.

Admitted in the journal or the manual, and shown on real processes by an independent test. Run again apart from its finder, at 835166c9: it showed in 1 of 1, and its control held in 1 of 1. It takes about 77 s.
