# Open: `console_completion_not_escaped`

Found by an independent test, whose note follows. No fix has been tried. [Its script](../testing/known-bugs/scripts/console_completion_not_escaped.py) shows it.

The console's completion does not escape a value after `=~`, so picking `a+b` selects `aab`.

- Kind: Console. Already admitted.
- Promise, and so expected: The console's suggestions write a query that selects what was picked.
- Trigger: After `=~` a value is put in as it is, so picking `a+b` graphs the series `aab` in its place. --control uses `=`.
- Got: BUG: picking a+b gives m_v{k=~"a+b"}, which graphs ['m_v{k="aab"}']
- Runs: shown once on c41f74ae, on a loaded machine. The control held in its one run.
- Cause, by reading: completion.js escapes only for the string.
- 0.5.0: not run.
