# Open: `known_log_restart_soon_after_death`

No fix has been tried. [Its script](../testing/known-bugs/scripts/known_log_restart_soon_after_death.py) shows it, and the finder's note follows.

- Kind: hang until an operator acts
- Promise: P6, W4, L1
- Trigger: 4 log nodes; kill one follower; 1 s later kill and restart the other on its own disk.
- Expected: writes resume: two good disks and a spare are up.
- Got: 503 for all 75 s ("recovering: no answer from l2"); the controller is stopped too, so no repair comes. With 10 s between the faults writes resume in about 3 s.
- Runs: showed in 3 of 3; the control held in 1 of 1. Commit 835166c9.
- Cause: Recovery (line 213) must hear every other voter, and the survivor alone cannot demote the dead one.
- A fix would have to: let a replica prove that its disk is not old (for example by a mark in the store or with the surviving leader), and then count as a voter.
- Same mistake elsewhere: not looked for.

Admitted in the journal or the manual, and shown on real processes by an independent test. Run again apart from its finder, at 835166c9: it showed in 1 of 1, and its control held in 1 of 1. It takes about 86 s.
