# Open: `rare_pair_counted_twice`

Found by an independent test, whose note follows. No fix has been tried. [Its script](../testing/known-bugs/scripts/rare_pair_counted_twice.py) shows it.

- Kind: wrong answer; an admitted limit.
- Promise: : no scrape counts twice.
- Trigger: polls every 2 h, 40 minutes apart.
- Expected: 12.
- Got: 24.
- Runs: 2 of 2. The control holds.
- Cause: `ReplicaChoice.REACH_NANOS` is 32 minutes.
- 0.5.0: gives 13, within one poll (run). e830f3ce brought it.
