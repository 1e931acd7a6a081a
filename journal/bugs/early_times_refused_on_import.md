# Early times were refused on import

Found by an independent test of [the fix for minutes and hours](minutes_and_hours_land_in_1970.md), which caused it. No release has it.

**How it showed.** An exact export of a point at 300,000 ms got 400. `skerry import` of one line that counts a million milliseconds from 0 stored 516,664 points, and exited with 1.

**Cause.** An exact export named its unit only for times that look like seconds. The gateway judges a line by all its times, but the command cuts long lines, and some pieces then looked like hours throughout.

**Fix.** The export also says `"milliseconds":true` for minutes and hours. With no `--precision`, the command adds that to a line which the gateway would take whole. A plain export of such times, or an exact one of 0.9.0, needs `--precision ms`, as the refusal says.

**Test.** `ExportLinesTest` and `SeriesReaderTest.aLineThatOnlyInPartLooksLikeHoursNamesItsUnitForItsPieces`.
