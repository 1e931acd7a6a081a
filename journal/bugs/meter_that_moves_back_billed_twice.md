# A meter that moved back was billed twice

Found by an independent test of bills in 0.9.0.

**How it showed.** May had 1,120 and 190 kWh for 310.

**Cause.** The old series started from its reading of February, and no series can see its sibling.

**Fix.** The first recipe bills a series only if it had its meter's latest reading in the month before. Others get NaN.

**Cost.** It reads three months for one, and is finished on the gateway. A meter that was silent for a whole calendar month gets NaN too, and its figure from the recipe by meter.

**Not taken.** See [the design](../fleet-bills.md).

**Test.** `BillingPageTest`, with the meter `back`.

An independent check found `BillingPageTest` weaker in one row only: the month after a whole silent one expects NaN, and its figure is asserted in `by-meter.csv`. Against a model of 210 meters, the recipe had no wrong bill in 2,220, where 0.9.0's had 45. It withheld 19 that 0.9.0's had right, all after such a silence. Only the meter's history tells those from a move back, so the recipe was kept, and [its fallback was mended](by_meter_bills_a_fall.md).
