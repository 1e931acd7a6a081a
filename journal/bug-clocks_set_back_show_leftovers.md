# Open: `clocks_set_back_show_leftovers`

Found by an independent test. No fix has been tried. [Its script](../testing/known-bugs/scripts/clocks_set_back_show_leftovers.py) shows it, and the finder's note follows.

- Kind: wrong answer, with NO warning. The same mistake elsewhere; not brought by the lapses change. 0.5.0 has it too (1 of 1).
- Promise: clock jumps are tolerated; reads hide expired points; no partial answers.
- Trigger: retention has dropped files. All nodes' clocks step back 2 h for 6 s (by reading, the median suffices), and are put right.
- Expected: the expired hour stays hidden. Got: 100 for 200, no warning, still 6 s after the clocks are right (the lag stays until --accept-clock).
- Runs: 2 of 2; control held 1 of 1.
- Cause (by reading): `RetentionClock.advance` follows the median back, so both cutoffs fall as in a lengthening, but `RetentionKeeper.advance` records no lapse and no UNTIL.
