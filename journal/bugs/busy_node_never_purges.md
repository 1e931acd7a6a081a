# A node that was short of memory never purged

- **Found by:** An independent test of files and reads.
- **How it showed:** A delete in an idle region stayed `purging`, with no cause, while other regions kept the node's memory over 60%.
- **Cause:** The compactor started nothing above that level.
- **Fix:** 081af9ba. A region that a purge waits for passes that gate, for the purge's rewrites and those of shared files.
- **Test:** `PurgeTest.aNodeThatIsShortOfMemoryPurges`. Seen to fail without the fix.
- **Cost:** A purge takes bandwidth from flushes that lag.

Expired files still wait at that gate.
