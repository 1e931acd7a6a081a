# An export left out what an unreadable sector held, and exited with 0

**Found by** an independent test of 158cb754, which caused it. No release had it. With `EIO` in a journal's last page, `skerry unflushed --export` exported 164 of 200 points and reported success.

**Cause.** The export loads a disk as a start does. That took the page for zeros and only marked the logs as not whole, which the export does not look at.

**Fix.** That part of 158cb754 is undone. The load fails, and the export exits with 1.

**Cost.** Nothing is exported from such a disk, as in 0.7.0. See [the failed attempt](unreadable_sector_stops_log.md).

**Test.** `RegroupTest.readErrorsAtAStartDeleteNothing` shows that the shared load fails. The export has no test of its own for this.
