# Renamed series counted as new after every restart

Found by an independent test of limits. Fifty series of a second spelling had been written for seconds. After their leader restarted, each write got 400 for "50 new series".

**Cause.** A gateway asks about the name as sent. The leader had read the stored name from its files. `FirstPoint`, which estimates new series for tokens without a limit, had the same fault.

**Fix.** The leader knows a renamed series by both names, and `FirstPoint` looks for both.

**Cost.** A new spelling of a known series is not counted as a new series. Only the region knows that it will become one, and it learns that after the 204.

**Test.** `SeriesCensusTest.aSecondSpellingIsKnownByItsNameAsSent`.
