# A gap's energy was billed at the peak price

Found by an independent test of bills in 0.9.0.

**How it showed.** A meter that was silent from 20:00 to 18:00 had 456 kWh at peak for 372, and the check for gaps listed nothing.

**Cause.** A gap's energy went to the hour in which it ended.

**Fix.** The recipe compares the month's rise with the sum of the rises between neighbouring hours, and gives NaN if they differ. That also covers a gap that hides peak hours.

**Cost.** It reads the month four times. A silent hour withholds the month even if it lies within one tariff.

**Not taken.** See [the design](../fleet-bills.md).

**Test.** `BillingPageTest`, with the meter `gap`.

An independent test against a model of 210 meters found one way around it: [a gap between two series](peak_misses_gap_between_sites.md).
