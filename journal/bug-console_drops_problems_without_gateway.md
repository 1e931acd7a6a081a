# Open: `console_drops_problems_without_gateway`

Found by an independent test, whose note follows. No fix has been tried. [Its script](../testing/known-bugs/scripts/console_drops_problems_without_gateway.py) shows it.

When its gateway cannot be reached, the console keeps the last tables but drops the list of problems.

- Kind: Console. Already admitted.
- Promise, and so expected: the console says what is blocked, why, and what to do.
- Trigger: The page lists a problem. Then its gateway dies. It says that it shows the cluster as of its last refresh, but drops that refresh's problems. --control leaves the gateway running.
- Got: BUG: the page listed "Writes and reads of regions 0, 1, 2, 3 wait for a leader."; now it lists "", under "Showing the cluster as of 11:58:20. The gateway at 127.0.0.1:9400 cannot be reached. Check that it runs, or open another gateway."
- Runs: shown once on c41f74ae, on a loaded machine. The control held in its one run.
- Cause, by reading: main.js `refresh` sets the problems to [] on a failure.
- 0.5.0: not run.
