# The peak recipe missed a gap between two sites

Found by an independent test of the fix for [gaps at peak hours](short_gap_billed_at_peak_unlisted.md). 0.9.0's recipe has it too.

**How it showed.** A meter that was silent across peak hours and came back at another site had a figure for each series, and neither had the gap's energy.

**Cause.** An anchored `delta` of a new series starts at its first reading, so the gap lay in neither series.

**Fix.** A series with no earlier reading is withheld if its meter has ever had another.

**Cost.** The recipe reads the meters' history.

**Tried in vain.** Withholding every series' first month needs no history, but lost the right figure of each new meter: 50,000 of 600,000 in one script.

**Test.** `BillingPageTest`, with the meter `hop`.
