# A finished export was empty after a loss of power

Found by an independent test of the log and the write path.

**How it showed.** `export -o FILE` exited with 0, the points were deleted, and power failed 8 s later. The file had its name and no bytes.

**Cause.** The draft was renamed with no sync of it or its directory.

**Fix** (16d425b9). `WholeFile` syncs the draft, renames it and syncs the directory. `export` and `up` both write through it. An export through a link used to be
written in place, and now replaces the link's target in the same way. Standard output, devices and pipes are still only written to.

**Tests.** `CommandFilesTest.anExportIsSyncedAndThenItsName`, which reads the JVM's own record of its syncs and so needs no root, and
`anExportThroughALinkReplacesItsTargetOnlyWhenWhole`. Both fail without the fix.

**Cost.** An export ends later by the time that its disk needs to write what it had cached.
