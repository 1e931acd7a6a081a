# An import renamed a live sender

Found by an independent test of [spellings by series](../spellings-by-series.md) (39ae50c4), which caused it. No release had it. A sender had written `grid power_max` under the plain name since 0.7.0. After an import of one point of `grid_power_max::grid`, it went on under that name.

**Cause.** An import leaves an entry so that its sender resumes under the imported name. That gave way to the series' own entry, but not to one for the name, of 0.7.0 or of a full region.

**Fix.** An import leaves no entry if its spelling has the plain name. Deciding that at each row would let a later entry for the name move a renamed sender back. It costs nothing.

**Test.** `StoredSpellingsTest.aSenderGoesOnUnderAnImportedNameUnlessItHasItsOwn`.
