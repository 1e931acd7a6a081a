# Open: `console_shows_rates_of_dead_nodes`

Found by an independent test, whose note follows. No fix has been tried. [Its script](../testing/known-bugs/scripts/console_shows_rates_of_dead_nodes.py) shows it.

With every storage node dead, the console shows the regions' last write rates as current.

- Kind: Console. Already admitted.
- Promise, and so expected: the console shows the cluster as it is.
- Trigger: Every storage node is killed. The page says that they are down, and goes on showing their last write rates as current. --control only stops the writer.
- Got: BUG: the total and the regions' rates went from ['0 B/s', '6.7 KiB/s', '6.6 KiB/s', '5.8 KiB/s', '5.3 KiB/s'] to ['0 B/s', '6.7 KiB/s', '6.6 KiB/s', '5.8 KiB/s', '5.3 KiB/s'] without a write; {'Busiest node to mean': 'idle', 'Fullest buffer': '0%', 'Moves under way': '2', 'Nodes running': '5 of 7', 'Regions served': '0 of 4', 'Topics in sync': '1 of 1', 'Writes': '0 B/s'}
- Runs: shown once on c41f74ae, on a loaded machine. The control held in its one run.
- Cause, by reading: Not traced. The total does fall to 0.
- 0.5.0: not run.
