# Open: `purge_uncovers_other_series_leftovers`

Found by an independent test. No fix has been tried. [Its script](../testing/known-bugs/scripts/purge_uncovers_other_series_leftovers.py) shows it, and the finder's note follows.

- Kind: wrong answer; plain use. A hole in the lapses change, wider than docs/removing.md admits ("if a rule that tests a label had expired them"). 0.5.0 always shows them.
- Promise: what was past its grace stays hidden (docs/removing.md).
- Trigger: a short default and a LONGER rule on a label. The default is raised to the rule's period, and the needless rule removed. Then a purge of an unrelated delete (by reading, the automatic one too).
- Expected: series that the rule never matched stay hidden. Got: nothing before the purge, 100 for 200 after it.
- Runs: 2 of 2; control (the rule stays) held 1 of 1.
- Cause (by reading): `Lapses.withoutRemovedRules` uses `Policy.withSelectorsOf`, which raises the lapse's default, and every other rule, to the removed rule's period. Keeping digests of the values would spare the lapse.
