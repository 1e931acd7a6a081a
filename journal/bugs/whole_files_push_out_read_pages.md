# Files that were fetched whole pushed out the pages that panels read

Found in the 75-minute run of 0.9.0, and traced by an independent review of the design.

**How it showed.** With a cache of half the hour's files, each panel of 2,400 points fetched 1.4 MB, without end. In the long run that filled the cores, and 48,000 panels and 8,000 rules were refused.

**Cause.** Any miss in a young file fetched all of it. The only check compared that file with the cache's capacity, and never asked what it would displace. [Two earlier remedies](../after-the-commit.md#what-still-grows) changed which files came whole, but still let those evict pages in use.

**Fix.** The disk cache notes each range's last use. A file comes whole only into room that is free, or has been neither written nor read for an hour. What an earlier process left counts as idle until it is read. Otherwise the reader fetches its ranges, for which a quarter of the cache is left. The first version left none, and failed the restored test below: the ranges then pushed out whole files in use, one a refresh.

The review's trial had 96 files of 175 MB, no moves and no result cache. Figures are for one panel.

| Cache | 0.9.0 | Whole only into free room | Never whole |
| --- | --- | --- | --- |
| Half of the files | 1,450 KB, 0.78 requests | 8 KB, 0.17 | 1 KB, 0.04 |
| A quarter | 1,867 KB, 1.11 | 67 KB, 0.93 | 62 KB, 0.89 |

"Never whole" was not taken, since [frequent moves make ranges dear](../moves-and-the-store.md) where the cache has room. "Free room" alone would end whole fetches once a cache has filled with history, as every cache does.
With this fix the script's panel fetches 23 KB, against 1,375 on the same machine minutes before.

**Cost.** An heir whose cache is full of the last hour makes more, smaller requests. That has not been measured with moves.

**Tests.** `SmallCacheTest`, and `FileFaultsTest.youngFilesThatOutgrowTheCacheAreNotFetchedWholeAgainAndAgain`, which had been deleted when an earlier remedy failed it.

An independent check read the change and found no fault. It ran nothing against it.
