# Look-ups rounded `start` up, past points

Found by an independent test of files and reads.

**How it showed.** From a `start` of .1237 s an export showed a point at .1237, and `series`, `labels`, label values and `status/tsdb` left its series out.

**Cause.** Every time was rounded to the nearest millisecond.

**Fix** (1b48d18a). A look-up's `start` is rounded down. Its `end` covers its whole millisecond, as before.

**The same mistake.** Queries rounded their times alike. A date is now cut to its millisecond. A number is still rounded, as we know Prometheus to do: programs
print floats such as 1.12299999 for 1.123.

**Tests.** `WriteEndpointsTest.aLookUpMissesNoPointFromItsStartOn` and `aQuerysDateIsCutToItsMillisecondAndItsNumberIsRounded`. Both failed without the fix.

**Cost.** None.

**Not chosen.** Reading a look-up's bounds with the export's code. That takes large numbers for milliseconds, so an `end` of 999999999999, which to Prometheus is far ahead, would be in 2001.
