# A log node with a bad sector in a floors file never trimmed

**Found by** an independent test of 158cb754, which caused it. No release had it. The node was ready and no problem was listed, but it held 155 MiB with a budget of 8.
The test failed writes to part of the unreadable page, as the page cache would. That was modelled, not seen on a real disk.

**Cause.** The node started despite the sector. Before each deletion it overwrites a few bytes of a floors file, and it tries the same file until that works.

**Fix.** That part of 158cb754 is undone, so such a node does not start.

**Cost.** [One unreadable sector keeps a log node from starting](unreadable_sector_stops_log.md) again.

**Test.** `RegroupTest.readErrorsAtAStartDeleteNothing` shows that read errors end a start, though not for a floors file.

**Not tried.** By reading, a floors sector that goes bad while the node runs stops its trimming too.
