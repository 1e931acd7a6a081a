# The audit omitted a recent purge of an old delete

- **Found by:** An independent test of deletes, retention and tokens.
- **How it showed:** With `last=` shorter than the time since the last delete, a purge just asked for was not listed.
- **Cause:** Its line has the id of that delete, and lines and pages were chosen by id.
- **Fix:** cb12ceb7. Lines are chosen by time, and the last pages from before the period are read too.
- **Test:** `SettingsTest.theAuditListsARecentPurgeOfAnOldDelete`, which calls the new method and so cannot run without the fix.
- **Cost:** One more listing, and a few more pages, for each request.
