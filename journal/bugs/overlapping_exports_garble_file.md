# Two exports to one name garbled the file

Found by an independent test of the operator's tools.

**How it showed.** A slow export overlapped the job's next run, which was stopped. The first exited with 0, and a third of its file was zeros.

**Cause.** Both wrote to `FILE.part`, and the second truncated it.

**Fix** (16d425b9). Each has a draft with a random name, which it alone can create. The last to finish wins.

**Test.** `CommandFilesTest.anExportThatOverlapsOneWhichFailsIsWhole`, which fails without the fix.

**Cost.** An export that gets SIGKILL leaves a `FILE.*.part` that no later run reuses. Any other ending removes it.
