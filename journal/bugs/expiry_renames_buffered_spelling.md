# An expiry renamed a second spelling's buffered points

**Found by** reading, and then shown by an independent test. The points moved from `NAME::measurement` to `NAME`, and a cached panel kept the old name.

**Cause.** Until its flush, a buffered stream's name is decided anew from what the files hold.

**Fix.** A rewrite that drops expired points first waits for a flush, if buffered names are in doubt. A series whose very first points come during that rewrite can still take the freed name, so any manifest that drops a file then makes cached results stale.

**Not chosen.** Deciding the names in memory, since followers and replays decide for themselves.

**Cost.** Only in regions with two spellings of a name: a flush for each such rewrite, and their cached results at each merge. If that flush waits for a damaged file, so does the expiry.

**Test.** `SpelledNamesTest.theFirstSpellingsExpiryRenamesNoBufferedPoint`.
