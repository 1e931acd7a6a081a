# An export of a child's lost writes merged two spellings

Found by an independent test of forced recoveries. The store refused puts during a split, so the children had no manifests. The log was then lost. After an export and an import, one series had both senders' values.

**Cause.** The export took spellings from the region's own manifest, and a child without one began with none.

**Fix, cost and test** are those of [the swapped spellings](unflushed_export_swaps_spellings.md). The export may still choose other names, but the region goes by each line's spelling. So the suggested walk through the ancestors' manifests and logs was not needed.
