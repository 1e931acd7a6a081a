Fixed in 0.9.0, with [the fixed rank](../rank-of-copies.md).

# A replica that came late to a correction cannot write that time again

Found by an independent test of the fixes to pairs.

**How it showed.** The timestamps are equal. After `a`, a correction and a late `b`, `b` sends that time with a new value. It gets 204, and no read shows the value.

**Cause.** [The fix for late replicas](lagging_replica_undoes_correction.md) takes it for a repeat of the backlog. That fix stays, since a backlog is more common than a replica that changes a sample.

**Test.** The script of this name. `PairsTest`'s model follows the same rule, so it does not show this.

**What was tried.** `Overruling` counted a second late write with another value as sent again. The pair then read 3, and 2 again once b's two files were merged, since that merge keeps one value and does not see the correction. An answer that compaction changes is worse, so it was not kept.

**Two histories.** a sends 1, and it is corrected to 2. Then b sends 1 and 3, which must show; or b sends only its late sample of 3, which must not. One flush of b's writes stores the same points for both.

**So no read of today's files can be right.** Every flush and merge would have to compare a replica's repeats by value, and store a new kind of mark that deletes, exports and imports carry along. That was not built. A write without the label does replace the correction.

The two histories hold only for today's files. A new mark at level 5 remains a fix to try, for which there was no time.
