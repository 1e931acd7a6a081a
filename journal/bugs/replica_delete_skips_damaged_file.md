# A delete by replica passed over a file that had been missing

**Found by** an independent test. An overwritten value showed again.

**Cause.** The search left out files that had failed in the last hour.

**Fix** (8c93e8bd). It reads them all, and waits while one fails. Later deletes wait behind it, and merges get every other turn.

**Test.** `PairsTest.aDeleteByReplicaSearchesAFileThatWasMissingForAWhile`. It has not been seen to fail without the fix, so only the script shows that the fix works.
