# Open: a series that is restored before the finalize has no spelling

Found by an independent test of upgrades. `restore --match` brought back `grid_power max=1` before the finalize. After it, `grid power_max=2` replaced that point.

**Cause.** Before the finalize a restore states no spellings, since [a gateway of 0.7.0 refuses them](match_restore_fails_on_old_gateway.md).

**What failed.** 3c2ebdab stated them at every level, and caused that bug. Level 4 also has no place for one series' spelling.

**Test.** The script `match_restore_before_finalize_loses_spelling`.

**Since 0.9.0** no cluster runs at level 4, so this is [gone](../level-4-goes.md).
