# One line from another db took a tenant's series out of its sums

Found by an independent test of tenants. After db `one` had written `net_rx bytes=1`, db `two` sent 100 hosts as `net rx_bytes=1`, and its `sum(net_rx_bytes)` was 79.

**Cause.** A region remembered the first spelling of each name, whatever the labels.

**Fix.** From the finalize it remembers them [by series](../spellings-by-series.md).

At first a name that a region had learned before the finalize kept one spelling for all dbs, since the region did not know which series it was used with. Since 15769935 it [asks its files](../spellings-in-files.md). Series that 0.7.0 renamed go on under their new names.

**Test.** `StoredSpellingsTest.onlySeriesThatClashAreRenamed` and `aNameOfLevel4KeepsItsSeriesAndFreesOtherLabels`, and `ClashingNamesTest`.
