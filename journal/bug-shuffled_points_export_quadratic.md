# Open: `shuffled_points_export_quadratic`

Found by an independent test, whose note follows. No fix has been tried. [Its script](../testing/known-bugs/scripts/shuffled_points_export_quadratic.py) shows it.

Unflushed points that came in random order of time export in quadratic time.

- Kind: P8. Already admitted.
- Promise, and so expected: late points are ordinary, and no one query takes a node's time from the others.
- Trigger: One series' unflushed points came in random order of time. Its export costs the storage node CPU in the square of their number. --control writes them in order.
- Got: BUG: exporting 125,000 points took the storage node 0.43 s of CPU, and 10 times as many 16.32 s
- Runs: shown once on c41f74ae, on a loaded machine. The control held in its one run.
- Cause, by reading: See journal/export-speed.md. It is judged by CPU time.
- 0.5.0: not run.
