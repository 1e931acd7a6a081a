# One lost entry cost all later rows

**Found by.** An independent test, on real processes of 0.7.0.

**How it showed.** One provisional entry was lost, and with it 1,998 later points of series that the stored table named.

**Cause.** The placeholders of [the swapped series](forced_recovery_swaps_series.md) made the table too long to resume.

**Fix.** b5f0dcf1, the same. Reading found a second way to this loss: only a leader's first entry named the table, so without it no entry could be read until one defined a key. Later entries now name it too.

**Test.** `TableLifeTest`.

**Cost.** 9 to 12 bytes in each of a leader's first 16 entries, and then at each power of two.
