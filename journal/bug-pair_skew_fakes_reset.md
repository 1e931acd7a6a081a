# Open: `pair_skew_fakes_reset`

Found by an independent test, whose note follows. No fix has been tried. [Its script](../testing/known-bugs/scripts/pair_skew_fakes_reset.py) shows it.

- Kind: wrong answer; an admitted limit.
- Promise: : a change of replica must not fake a reset.
- Trigger: scrapes of 1 s, b 5 s ahead, and a misses one scrape. With 3 s it held.
- Expected: a rate of 1.
- Got: 20,410.
- Runs: 2 of 2. The control holds.
- Cause: `runsBackwards` looks only two samples away, and one missed scrape is already a change of replica.
- 0.5.0: holds (run): one missed scrape was no takeover.
