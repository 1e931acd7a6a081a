# Open: `console_late_answer_names_wrong_region`

Found by an independent test, whose note follows. No fix has been tried. [Its script](../testing/known-bugs/scripts/console_late_answer_names_wrong_region.py) shows it.

In the console, a late answer to "Find a series" replaces a newer one, so the page offers to move the wrong region.

- Kind: Console. Already admitted.
- Promise, and so expected: the console finds a series' region and node, and moves it.
- Trigger: A storage node is paused, so a search that must ask it waits. The operator searches for another series, and gets its region. Then the first answer comes and replaces it: beside the second series the page names the first one's region, and offers to move only that. --control waits for the first answer before the second search.
- Got: BUG: m_v{site="2"} is in region 3; the page says "Region 0, on s1, in topic 0." and offers to move [0]
- Runs: shown once on c41f74ae, on a loaded machine. The control held in its one run.
- Cause, by reading: actions.js `locate` does not give up the earlier call.
- 0.5.0: not run.
