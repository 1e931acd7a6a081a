# A slow read put an erased file back in the cache

Found by an independent test of the fixes to purges. 081af9ba brought it on a region's leader, by deleting files under their readers. On a former leader 0.5.0 has it too.

**How it showed.** The store answered one read 12 s late. The purge had ended after 2 s, and the erased value then appeared in a `cache-` file.

**Cause.** A fetch kept its bytes whenever it ended, also after the wipe.

**Fix** (84d01659). A fetch that a sweep has overtaken goes to its reader, and is not kept. One that begins after a purge's sweep finds no object.

**Test.** `LateFetchTest`, which fails without the fix.

**Cost.** The fetches in flight at each sweep, one every deletion delay, are not cached.

**Not chosen.** Making the wipe wait for fetches, which would let a hung store hold up a purge.
