# A storage node could not restart on an XFS disk that its own cache had filled

**Found by** an independent test of disks. With a disk smaller than `--cache`, every start exited with "No space left on device".

**Cause.** A start made a new empty file, which a full XFS refuses. The cache left no margin.

**Fix.** A start renames the last start's note. The cache also stops growing once under 64 MiB, or a sixteenth of `--cache`, is free, so that `last-start` can be saved. That costs one `statfs` for each range that it writes.

**Test.** `CopiedLogNodeTest.aLaterStartIsNotedInTheSameFile` and `SmallCacheTest.aCacheThatIsLargerThanItsDiskLeavesSomeOfThatFree`.
