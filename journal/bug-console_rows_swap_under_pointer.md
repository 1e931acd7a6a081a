# Open: `console_rows_swap_under_pointer`

Found by an independent test, whose note follows. No fix has been tried. [Its script](../testing/known-bugs/scripts/console_rows_swap_under_pointer.py) shows it.

The console's rows can swap under a resting pointer, so a click asks to move another region.

- Kind: Console. Already admitted.
- Promise, and so expected: the console moves the region that the operator aims at.
- Trigger: The pointer rests on the first region's Move button for over 2.5 s. Another region becomes busier, the rows are sorted again, and the click asks to move that one. --control keeps the pointer moving by a pixel.
- Got: BUG: the pointer was put on the Move button of region 0, and the click asks "Move region 1 from s2 to which node? The least busy is first."
- Runs: shown once on c41f74ae, on a loaded machine. The control held in its one run.
- Cause, by reading: patch.js holds the order only for 2.5 s after the pointer last moved.
- 0.5.0: not run.
