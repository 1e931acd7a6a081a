# Open: `console_shows_moves_of_dead_nodes`

Found by an independent test, whose note follows. No fix has been tried. [Its script](../testing/known-bugs/scripts/console_shows_moves_of_dead_nodes.py) shows it.

With every storage node dead, the console counts failovers to a dead node as moves under way.

- Kind: Console. Already admitted.
- Promise, and so expected: the console shows the cluster as it is.
- Trigger: Both storage nodes are killed, one just after the other. Long after, the page still counts moves to a dead node as under way. --control leaves the second node running.
- Got: BUG: the page counts 3 moves under way: 12:10:47 3 s1 s2 failover taking over 25 s 12:10:47 2 s1 s2 failover taking over 25 s 12:10:47 0 s1 s2 failover taking over 25 s 12:10:47 0 s2 s1 operator done 41.0 ms 10.3 ms 12:10:42 2 s2 s1 balance
- Runs: shown once on c41f74ae, on a loaded machine. The control held in its one run.
- Cause, by reading: Not traced.
- 0.5.0: not run.
