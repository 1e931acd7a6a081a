# A restore applies an erasure of 0.5.0 with its expression's corrected meaning

**Found by** an independent test of upgrades, and judged not to be a bug.

**How it shows.** 0.5.0 erased `{phase=~"L[23]|[Ll]1"}` and, by its own bug, spared `l1`. A restore of an older backup by 0.6.0 leaves `l1` out. With the alternatives swapped, 0.5.0 also took `l2`, which the restore brings back.
Of 18 expressions three differed, all among those whose meaning 0.6.0 corrects.

**Why it stays.** The restored cluster holds just what the erasure asked for. To repeat 0.5.0's result would need its faulty matcher, and would bring back series that someone had asked to erase.

**What changed.** The changelog's step on expressions now names restores too. The finder's script expects 0.5.0's result, and was not taken in.
