# A meter that moved back was billed twice

Found by an independent test of bills in 0.9.0.

**How it showed.** May had 1,120 and 190 kWh for 310.

**Cause.** The old series started from its reading of February, and no series can see its sibling.

**Fix.** The first recipe bills a series only if it had its meter's latest reading in the month before. Others get NaN.

**Cost.** It reads three months for one, and is finished on the gateway. A meter that was silent for a whole calendar month gets NaN too, and its figure from the recipe by meter.

**Not taken.** See [the design](../fleet-bills.md).

**Test.** `BillingPageTest`, with the meter `back`.
