# Entries written just after the finalize could not be read past a lost one

Found by an independent test of 36216920.

**How it showed.** One entry written after `upgrade --finalize` was damaged on every disk. The forced recovery gave up all later ones too.

**Cause.** Numbers took a name only when they started again, which could be a flush away.

**Fix** (7acb61e0). A leader ends unnamed numbers at its first part after it hears of level 3.

**Test.** `LostEntryTest.itCostsNoMoreRightAfter…`, which failed with the fix switched off. Its first form passed without the fix; it now writes just before the nodes hear of the level. The script holds.

**Cost.** One comparison for each part. Once for each region, a gateway sends a numbered part again. Nodes hear of the level up to five seconds late.
