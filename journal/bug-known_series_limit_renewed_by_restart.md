# Open: `known_series_limit_renewed_by_restart`

No fix has been tried. [Its script](../testing/known-bugs/scripts/known_series_limit_renewed_by_restart.py) shows it, and the finder's note follows.

- Kind: a limit fails open (mild)
- Trigger: limit of 100 new series an hour; the only gateway restarts twice.
- Expected: at most about 100.
- Got: 270 stored.
- Runs: showed in 2 of 2; the control held in 1 of 1. Commit 835166c9.
- Cause: Limiter keeps the count in memory only.
- A fix would have to: store the count, or start with an empty allowance.
- Same mistake elsewhere: not looked for.

Admitted in the journal or the manual, and shown on real processes by an independent test. Run again apart from its finder, at 835166c9: it showed in 1 of 1, and its control held in 1 of 1. It takes about 17 s.
