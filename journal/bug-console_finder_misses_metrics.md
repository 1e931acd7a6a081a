# Open: `console_finder_misses_metrics`

Found by an independent test, whose note follows. No fix has been tried. [Its script](../testing/known-bugs/scripts/console_finder_misses_metrics.py) shows it.

The console's "Find a metric" searches only the first 10,000 names, and does not say so.

- Kind: Console. Already admitted.
- Promise, and so expected: The console's "Find a metric" lists the metrics with points in the time range.
- Trigger: It fetches the first 10,000 names and searches among those. Of 12,000, a later one is said not to be there, with no word of the limit. --control has 2,000 metrics.
- Got: BUG: a search for zebra_v, which has points, says "0 of 10,000 metrics with points in the time range"
- Runs: shown once on c41f74ae, on a loaded machine. The control held in its one run.
- Cause, by reading: completion.js `names` has a limit, and query.js filters in the page.
- 0.5.0: not run.
