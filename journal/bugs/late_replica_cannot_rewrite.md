# Open: a replica that came late to a correction cannot write that time again

Found by an independent test of the fixes to pairs.

**How it showed.** The timestamps are equal. After `a`, a correction and a late `b`, `b` sends that time with a new value. It gets 204, and no read shows the value.

**Cause.** [The fix for late replicas](lagging_replica_undoes_correction.md) takes it for a repeat of the backlog. That fix stays, since a backlog is more common than a replica that changes a sample.

**Test.** The script of this name. `PairsTest`'s model follows the same rule, so it does not show this.

**Left to try.** Count a second late write with another value as sent again. Files may be unable to tell.
