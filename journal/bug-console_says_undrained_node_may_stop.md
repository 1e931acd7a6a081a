# Open: `console_says_undrained_node_may_stop`

Found by an independent test, whose note follows. No fix has been tried. [Its script](../testing/known-bugs/scripts/console_says_undrained_node_may_stop.py) shows it.

The console can say that a node "may be stopped" for up to 20 s after someone else has undrained it.

- Kind: Console. Already admitted.
- Promise, and so expected: a node may be stopped once it is drained, and the console shows the cluster as it is.
- Trigger: An operator drains a node on the page, and someone else undrains it and moves a region to it. The table shows that it is up and leads a region, while the page still says that it "is drained, and may be stopped". --control undrains it on the page.
- Got: BUG: the table shows that s2 leads region 0, and the page says "s2 is drained, and may be stopped."
- Runs: shown once on c41f74ae, on a loaded machine. The control held in its one run.
- Cause, by reading: actions.js clears the note only on a timer.
- 0.5.0: not run.
