# A log node on a full XFS disk never reached the room that it held for a restart

**Found by** an independent test of disks. Other files filled two log disks, and each start exited with "No space left on device".

**Cause.** A start made a new empty file before it gave up the held room, and a full XFS refuses even that.

**Fix.** A start renames the last start's note, which needs no room, in every role. It costs nothing.

**Not chosen.** Giving up the room sooner, which would have helped only log nodes.

**Test.** `CopiedLogNodeTest.aLaterStartIsNotedInTheSameFile`.
