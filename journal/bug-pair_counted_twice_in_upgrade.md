# Open: `pair_counted_twice_in_upgrade`

Found by an independent test, whose note follows. No fix has been tried. [Its script](../testing/known-bugs/scripts/pair_counted_twice_in_upgrade.py) shows it.

- Kind: wrong answer, stored for good; known.
- Promise: : each scrape shows once, and no reset is faked.
- Trigger: a pair sends between the upgrade of a gateway and `--finalize`, with 3 s of skew.
- Expected: a count of 8 and a rate of 1.
- Got: 16 and 72,047, also after finalizing.
- Runs: 2 of 2. The control holds.
- Cause: below format level 3, `Replicas.mark` only takes the label off.
- 0.5.0: counts 8 before the upgrade, which the script asserts. e830f3ce brought it.
