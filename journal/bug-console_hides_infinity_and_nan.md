# Open: `console_hides_infinity_and_nan`

Found by an independent test, whose note follows. No fix has been tried. [Its script](../testing/known-bugs/scripts/console_hides_infinity_and_nan.py) shows it.

The console's graph shows +Inf and NaN as missing data.

- Kind: Console. Already admitted.
- Promise, and so expected: the graph shows what the query gave.
- Trigger: +Inf and NaN are drawn as gaps, and neither the note, the legend nor the tip mentions them, so they look like missing data. --control divides by 1.
- Got: BUG: with the pointer on the graph, the value is nowhere in {'vector(1) / 0': '1 series in 192 ms UTC2027-01-07 11:28:58{}', 'vector(0) / 0': '1 series in 17 ms UTC2027-01-07 11:29:04{}'}
- Runs: shown once on c41f74ae, on a loaded machine. The control held in its one run.
- Cause, by reading: graph.js turns them into null.
- 0.5.0: not run.
