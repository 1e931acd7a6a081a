# Open: names in doubt slow a large region's listings and flushes

Found by an independent test of [spellings in files](../spellings-in-files.md) (15769935), which caused it. One line spelled 40 names of its own db in the other way, in a region with two million such series.
The first listing of names took 11 to 27 s, for under a second before. Writing at full speed, 5 scrapes went in within 40 s for 48, and two writes were refused.

**Cause.** A listing without matchers, and each flush, decide every series in doubt. A name never leaves doubt.

**Left to try.** Keeping the few keys of the rarer spelling, and doubting only those until that list is full. A purge must then be able to reach it, or it must keep only a few bits of each key, as it does of dbs. This has not been built.

**Test.** The script `name_in_doubt_slows_listings`, at a fifth of that size. It took the quickest of three listings, and showed in one try of three, since a flush often ended during the first. It now times the first listing after each of three scrapes.
