# A start that an outage cut short made the next one end when the store returned

**Found by** an independent test of the core. A gateway took its number, lost the store and exited. Its next start served through the outage, and then exited with 1.

**Cause.** `LastStart` was saved only once a node ran, so the next start asked for a number that the failed one had taken.

**Fix.** A start notes its incarnation in `LastStart` just before the put that takes it, unless the directory has missed a start. If that put never landed, the next start stores it first, and then its own. The format is unchanged, and a start syncs one more small file.
In that last case the node runs one number ahead of the store, so peers would not fence it for a start elsewhere. It ends when it reaches the store, and epochs and generations keep writes safe meanwhile.

**Not chosen.** Handing the failed start's token to the next. Two clones of the directory would be one incarnation.

**Test.** `StoreOutageTest.aStartThatTheOutageCutShortDoesNotEndTheNext`, with the put landed and lost.

An independent check found that this [told an old copy of the store of the last start](old_copy_learns_of_last_start.md). 12 rounds of starts cut short before an outage lost no write, and a twin one number ahead did not disturb the moved gateway.
