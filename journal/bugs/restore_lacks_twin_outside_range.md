# A restore of a delete's range lacked the twin that the delete took outside it

**Found by** the author of an earlier fix, by reading, and shown by an independent test of that fix.

**How it showed.** Replica b scraped 2 s after a, and a delete's range ended on a's sample. After `restore --match` of that range the pair showed as before, but `{replica="b"}` lacked that scrape.

**Cause.** A delete takes the other replica's sample of a deleted scrape even outside its range. A restore wrote only what was inside.

**Fix.** The restore runs the delete's own search, `PointsBeneath`, on the backup, and also writes the samples that it finds. It leaves out those at rolled-up times, where a bucket stands for the scrape.

**Cost.** In a cluster with a replica label, a restore with bounds reads two intervals around each bound twice more, and holds about 300 bytes for each twin of a region.

**Not chosen.** Every hidden sample within half an interval, which would undo a neighbouring delete in part.

**Test.** `MatchRestoreTest.theTwinsThatADeleteTookOutsideItsRangeComeBack`.
