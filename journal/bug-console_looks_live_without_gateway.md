# Open: `console_looks_live_without_gateway`

Found by an independent test, whose note follows. No fix has been tried. [Its script](../testing/known-bugs/scripts/console_looks_live_without_gateway.py) shows it.

The console looks live and healthy for about 16 s after its gateway stops answering.

- Kind: Console. Already admitted.
- Promise, and so expected: the console says what is blocked, and why. It refreshes every 2 s.
- Trigger: Its gateway is paused, and the only storage node is killed. For 15 s or more the page shows a healthy cluster, with no sign that it is old. --control leaves the gateway running.
- Got: BUG: the page looked healthy for 17 s, and then said: Showing the cluster as of 11:58:51. The gateway at 127.0.0.1:9400 did not answer in time. It may be overloaded; try another gateway.
- Runs: shown once on c41f74ae, on a loaded machine. The control held in its one run.
- Cause, by reading: main.js shows nothing until a refresh's timeout of 15 s. The script's limit of 10 s is the tester's own.
- 0.5.0: not run.
