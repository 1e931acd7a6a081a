# A delete by replica passed over a file that had been missing

**Found by** an independent test. An overwritten value showed again.

**Cause.** The search left out files that had failed in the last hour.

**Fix** (8c93e8bd). It reads them all, and waits while one fails. Later deletes wait behind it, and merges get every other turn.

**Test.** `PairsTest.aDeleteByReplicaWaitsForAMissingFile`, which fails if the search passes over that file. An earlier test put the file back before the delete, and passed without the fix.
