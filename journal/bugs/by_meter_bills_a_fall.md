# The recipe by meter billed a register's fall

Found by an independent test of the fix for [a meter that moves back](meter_that_moves_back_billed_twice.md).

**How it showed.** `by-meter.csv` had −74,563 kWh for a register that had been reset. So did 0.9.0's, but now the first recipe sends every meter there after a silent month, and its NaN does not say why. The page also let that row be added to the old site's.

**Cause.** The recipe compared only two readings.

**Fix.** It gives NaN if a reading of the month lies below the start, or if a series fell within it. The page says that its row replaces all of the meter's rows. Against a model, 39 figures across a fall became NaN, and all 1,222 right ones stayed.

**Cost.** It reads the month three more times, and warns of rolled-up readings. A fall between two series that stays above the month's start is not seen.

**Test.** `BillingPageTest`, with the meters `wrapped`, `estimated` and `swapped`.
