# One line from another db took a tenant's series out of its sums

Found by an independent test of tenants. After db `one` had written `net_rx bytes=1`, db `two` sent 100 hosts as `net rx_bytes=1`, and its `sum(net_rx_bytes)` was 79.

**Cause.** A region remembered the first spelling of each name, whatever the labels.

**Fix.** From the finalize it remembers them [by series](../spellings-by-series.md). When it has no more room for series it goes by db and name, so one db's spelling never renames another's series.

**What remains.** A name that a region learned before the finalize keeps one spelling for all dbs, since the region does not know which series it was used with. Series that 0.7.0 renamed go on under their new names.

**Cost.** A look-up for each series in each buffer, and larger manifests.

**Test.** `SpellingsTest.seriesWithOtherLabelsDoNotClash` and `howeverManyNamesCameBefore`, and `ClashingNamesTest`.
