# A forced recovery put a point in another series

**Found by.** An independent test, on real processes of 0.7.0.

**How it showed.** Two entries were lost that a new leader had written before it had the table. Then `beta`'s value showed under `alpha`.

**Cause.** Each lost provisional definition added a placeholder to the table, though its text may have had a number already. Later numbers shifted, and the table was resumed because its count fitted.

**Fix.** b5f0dcf1. After a gap no provisional text joins the table, and leaders log which numbers those texts got. See [the design](../tables-are-data.md). A table that is set aside also stays in manifests, where a second failover used to lose it.

**Test.** `TableLifeTest`. The script now loses only the two damaged points.

**Cost.** A key that is new while its leader lacks the table is logged twice.

**Not enough.** Keeping only the texts from before the gap ends the wrong answer, but loses `alpha`'s later rows, though a sound entry had named it.
