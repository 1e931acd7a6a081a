# Open: `console_zone_moves_fixed_start`

Found by an independent test, whose note follows. No fix has been tried. [Its script](../testing/known-bugs/scripts/console_zone_moves_fixed_start.py) shows it.

A change of time zone in the console moves a fixed start when the end is `now`.

- Kind: Console. Already admitted.
- Promise, and so expected: a change of time zone shows the same moments, written in another zone.
- Trigger: If the end is `now`, a fixed start keeps its text and is read in the new zone, so the window moves by hours. --control fixes the end too.
- Got: BUG: a change from UTC to Tokyo moved the start by -9 hours
- Runs: shown once on c41f74ae, on a loaded machine. The control held in its one run.
- Cause, by reading: query.js `changeZone` converts neither time if either has `now`.
- 0.5.0: not run.
