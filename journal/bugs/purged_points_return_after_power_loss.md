# A power loss brought wiped files back

- **Found by:** An independent test of the storage engine.
- **How it showed:** A cached file and a journal, with the label in clear, were back after a power loss that followed `purged`.
- **Cause:** Both kinds of node reported a wipe after deleting, with no sync of the directory.
- **Fix:** 081af9ba. The cache's wipe and each of the log's rounds of deletions sync the directory.
- **Test:** `ErasureTest.noPowerLossBringsAWipedFileBack`. Seen to fail without the fix.
- **Cost:** One sync of a directory for each round of trimming, in the background.

The test first looked only for the label, and passed without the fix. It now looks for the files' names too.
