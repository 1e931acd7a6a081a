# `--max-age` left the billed month open

Found by an independent test of bills in 0.9.0.

**How it showed.** A late reading changed a closed bill from 300 kWh to 310.

**Cause.** An age slides with the clock, so no one age closes a month and leaves the next open.

**Fix.** `skerry limits NAME --closed-through TIME` is a fixed time. It includes that time, as a month includes the reading at its end. A future time is refused, since agents would drop live points at the 400.

**Cost.** A new setting, which waits for the finalize because a gateway of 0.9.0 would ignore it.

**Not taken.** Billing only 35 days after a month's end needs no code, but nobody bills so late.

**Test.** `ClosedMonthsTest`. The finder's script runs the page's command as it stands, so a copy puts its own month's end into it.

An independent check found the copy stricter than the script, as it also requires the next millisecond to be open. Lines, imports, OTLP, texts and revisions were refused on two gateways at once, and after a restart. It led to [one more fix](old_gateway_ignores_closing.md).
