# Open: `console_completion_keeps_tail`

Found by an independent test, whose note follows. No fix has been tried. [Its script](../testing/known-bugs/scripts/console_completion_keeps_tail.py) shows it.

Inside a label's value, the console's completion keeps the old value's tail.

- Kind: Console. Already admitted.
- Promise, and so expected: The console's suggestions write a query that selects what was picked.
- Trigger: With the cursor inside a label's value, a suggestion replaces only what is before the cursor. --control has nothing after the cursor.
- Got: BUG: picking nook gives m_v{k="nookrth"}
- Runs: shown once on c41f74ae, on a loaded machine. The control held in its one run.
- Cause, by reading: completion.js gives no `to`.
- 0.5.0: not run.
