# A sender with many names stalled storage nodes for 20 s

Found by an independent test of large requests. 200 hosts began to send 16,000 names with two underscores to 160 regions. Another sender's small writes and reads waited 20 to 22 s.

**Cause.** A region copied its whole sorted list of spellings for each new name, which is 1.5 GB for each region, on the loop.

**Fix.** `FirstSpellings` gathers new entries in a map, and sorts them in 1,024 at a time.

**Not chosen.** A hash table for all entries. It would have to be built whenever a region is opened, and would lie in the heap beside the manifest's copy.

**Cost.** None found.

**Test.** `SpellingsTest.aNewNameDoesNotCopyAllTheOthers` counts the bytes that are allocated.
