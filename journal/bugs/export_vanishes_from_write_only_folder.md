# From a folder that cannot be listed, an export or a backup went under /tmp

**Found by.** An independent test of `export -o`. 0.5.0 has it too.

**How it showed.** `export -o out.jsonl` and `backup --to NAME` exited with 0, and wrote into the JVM's folder for performance counters, which a later command clears.

**Cause.** HotSpot changes into that folder, and cannot change back to one that it may not read. Nodes and the brief commands already ran without shared counters.

**Fix** (fdccc92c). The launcher turns the sharing off for every command.

**Test.** `ArgumentsTest.relativePathsHoldInAFolderThatCannotBeListed`, which failed without the fix. The script holds.

**Wrong guess.** The test first expected a backup straight into such a folder to succeed. It now fails with "no permission", so the test backs up into a folder below.

**Cost.** `jps` and `jstat` do not see these commands.
