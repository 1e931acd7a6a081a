# An export of lost writes swapped two spellings

Found by an independent test of forced recoveries. A recovery lost the first writes of two spellings, and the senders resumed in the other order. After `skerry unflushed --export` and an import, one series had both senders' values.

**Cause.** The export chose names by the newest manifest, which lacked what the running region had decided, and its lines had only those names.

**Fix.** Each line states its spelling, and the import leaves the name to the region.

**Not chosen.** Asking for a flush first. The region can decide at any time up to the import.

**A wrong first version** stated a spelling for every name with a suffix. But the log may hold an import of such a name, and the region would have given that the plain name, over the other series. Now a line states it only if the export itself did the renaming.

**The same fault in plain imports.** `import` and `restore --match` recorded no spelling, so a renamed sender that resumed first took the plain name. An import of a renamed series now tells the region.

**Cost.** 0.7.0 refuses a line with `spelling`.

**Test.** `JsonLinesTest.aLineThatStatesItsSpellingIsNamedByItsRegion`, and `StoredSpellingsTest.aSenderGoesOnUnderAnImportedNameUnlessItHasItsOwn`.
