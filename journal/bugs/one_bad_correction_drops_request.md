# One bad correction refused its whole request

Found by an independent test of revisions. A write with `revision=1` had 100 good lines, and one with the replica label. It got 400 and stored none, although a 400 stores the good lines.

**Cause.** `RevisedKeys` marks rows after they are parsed, and took a row that cannot have a revision for a body that cannot be decoded. That was [deliberate](../revisions.md), but the manual promised otherwise. A sender that gives up after a 400 then lost every correction of the batch.

**Fix.** The row is left out and counted, and named by its series, since its line is no longer known. `accept_partial=false` still refuses the whole request. Plain writes pay nothing.

**Test.** `RevisedWritesTest`.

An independent check found `RevisionsTest.whatCannotBeHonouredIsRefusedAndLeavesNoTrace` as strict as before: the whole refusal is still checked, with `accept_partial=false`, and so is the partial one.
