# Open: `console_long_range_misses_points`

Found by an independent test, whose note follows. No fix has been tried. [Its script](../testing/known-bugs/scripts/console_long_range_misses_points.py) shows it.

Over a long range the console can say "0 series" for a metric whose points lie between two steps.

- Kind: Console. Already admitted.
- Promise, and so expected: the graph shows the series that have points in its window.
- Trigger: "Last week" looks at 5 minutes of each 34, so a metric with 14 minutes of points between two steps gives "0 series", with no reason. --control picks "Last hour".
- Got: BUG: of a metric with points from 22 to 8 minutes ago, the page says "0 series in 34 ms"
- Runs: shown once on c41f74ae, on a loaded machine. The control held in its one run.
- Cause, by reading: query.js takes 300 steps, each with a lookback of 5 minutes.
- 0.5.0: not run.
