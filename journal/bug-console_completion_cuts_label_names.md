# Open: `console_completion_cuts_label_names`

Found by an independent test, whose note follows. No fix has been tried. [Its script](../testing/known-bugs/scripts/console_completion_cuts_label_names.py) shows it.

The console suggests no values for labels such as `host.name` and `größe`.

- Kind: Console. Already admitted.
- Promise, and so expected: The console suggests the values of the label that the cursor is at.
- Trigger: It takes a label's name to be its last ASCII word. So it has no values for "host.name" or "größe", or offers those of the label `name`. --control asks for `name` itself.
- Got: BUG: the values are {'"host.name"': ['web'], '"größe"': ['xl']}, and the page offers {'"host.name"': [], '"größe"': []}
- Runs: shown once on c41f74ae, on a loaded machine. The control held in its one run.
- Cause, by reading: completion.js finds the label with `\w+`. Only quoted names were run.
- 0.5.0: not run.
