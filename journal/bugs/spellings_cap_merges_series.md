# After 16,384 names, two spellings overwrote each other again

Found by an independent test of the manual's caveats. Another db had written 16,384 names, and had deleted and purged them. Then `grid_power max=1` and `grid power_max=2` both got 204, and only 2 was stored.

**Cause.** A full memory took every spelling for the first, and never forgot anything.

**Fix.** When its lasting memory is full, a region [remembers the names that are in use](../spellings-by-series.md#the-bound), in two generations, and keeps room for those that clash. What came before two spellings no longer matters.

**Not chosen.** Renaming whenever the memory is full. One sender with ids in its names would then get every tenant's later names renamed, for good. Refusing is not possible, since the write has its 204.

**What remains.** In a region that full, the first spelling is forgotten if 16,384 further names come *between* the two.

**Cost.** Up to 0.6 MB more in such a region's manifest.

**Test.** `StoredSpellingsTest.howeverManyNamesCameBeforeAndBetween`. What remained [has been fixed too](forgotten_spelling_is_overwritten.md).
