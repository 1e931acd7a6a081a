# Open: names in doubt slow a large region's listings and flushes

Found by an independent test of [spellings in files](../spellings-in-files.md) (15769935), which caused it. One line spelled 40 names of its own db in the other way, in a region with two million such series.
The first listing of names took 11 to 27 s, for under a second before. Writing at full speed, 5 scrapes went in within 40 s for 48, and two writes were refused.

**Cause.** A listing without matchers, and each flush, decide every series in doubt. A name never leaves doubt.

**Fixed for a few stray senders.** A region notes 8 bits of each key that has had any spelling but a name's first, and looks up only keys with those bits. So one line puts one key in 256 in doubt. That costs a hash for each stream of a later spelling, and up to 3 KB in a manifest.
`StoredSpellingsTest.aSecondSpellingPutsOnlyItsOwnKeysInDoubt` failed without it.

**Still open** where hundreds of keys have a later spelling, as they do if the stray line came first, and in a region of over 16,384 names. More bits would let a manifest tell whose series a purge took.

**Test.** The script `name_in_doubt_slows_listings`, at a fifth of that size and with 2,000 stray hosts. It took the quickest of three listings, and showed in one try of three, since a flush often ended during the first. It now times the first listing after each of three scrapes.
