# Refused starts of 0.5.0 locked a node out of its own directory

Found by an independent test of upgrades. After a finalize, a supervisor tried 0.5.0 sixteen times. Then 0.6.0 refused its latest directory as a copy's, and advised an empty one.
It came with [the check of directories](known_copys_directory_after_16_starts.md).

**Cause.** 0.5.0 registers a start before it looks at the format level, and deletes the sixteenth before. 0.6.0 left its lasting marker only when it deleted a record itself.

**Fix** (df51aaae). Each start leaves its marker as it registers. **Test.** `ForeignDirectoryTest.aStartIsKnownAfterAnEarlierReleaseHasDeletedItsRecord`, seen to fail without the fix.

**Cost.** One more put at each start.
