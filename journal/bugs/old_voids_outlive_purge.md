# Voids of 0.6.0 kept an erased series' labels

Found by an independent test of the upgrade to 0.7.0.

**How it showed.** A pair's series was deleted under 0.6.0, and purged after the upgrade. Its labels stayed in the store, and in listings.

**Cause.** 0.6.0 wrote a void just outside the range, and a purge looks only at what its tombstone covers. 0.7.0 had removed the search for those along with the code that wrote them.

**Fix.** Before its first merge, a leader looks at the bounded deletes from below format level 5 that it inherits. It drops those of their series that read as nothing but voids in all its files (`VoidSeries`).
The rewrites share one manifest, so no sample outlasts its void. Waiting for the purge would be too late, since a merge can end the tombstone.

**Test.** `PairReadsTest.oldVoidsGoWithTheirSamplesIfTheSeriesHasNoOtherPoint`. Only the finder's script has a real 0.6.0, and so shows that a leader runs the search.

**Cost.** Only in a cluster with pairs, and until those deletes are purged: each new leader reads the files at their ends once.

**Not chosen.** Dropping every void beside a delete, as 0.6.0 did. A void now keeps the time of a scrape, so that would change which replica's neighbours show.

**What is left.** A series that has other points keeps its voided sample. If 0.7.0 has already purged the delete, or the leader's rewrites fail three times first, nothing says where to look. A delete without bounds then removes the series.
