# An hour had the wrong tariff when the clocks changed

Found by an independent test of bills in 0.9.0.

**How it showed.** From 02:00 to 05:00, March and October had 93 kWh for 92 and 94.

**Cause.** The recipe added the zone's offset at an hour's end to its start.

**Fix.** It evaluates the local hour an hour earlier, through a subquery's `offset`.

**Cost.** None.

**Not taken.** A time as an argument of `timezone_offset` would be new syntax for the same result.

**Test.** `BillingPageTest.checkOtherTariffs`.
