# A slow export held up a purge

- **Found by:** An independent test of the storage engine.
- **How it showed:** `--purge` waited, with no cause, for as long as an export of other series lasted.
- **Cause:** The janitor spared every file of a pinned manifest, hastened or not.
- **Fix:** 081af9ba. `--purge` spares no file for a reader, and other purges do for 12 deletion delays. A read that then needs the file fails.
- **Test:** `PurgeTest.aReaderDoesNotHoldUpAPurge`, which covers `--purge` alone. Seen to fail without the fix.
- **Cost:** A read of over an hour can fail when a purge replaces its files.

A purge that is not hastened still waits for a backup's hold, and now says so.
