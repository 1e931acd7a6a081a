# Open: the recipe by meter misses a fall between two sites

Left by [the fix of that recipe](by_meter_bills_a_fall.md), and noted by the independent test that made it.

**How it showed.** A meter read 100 and 500 at one site, and then 200 and 300 at another. Its bill was 200, where a fall should give NaN.

**Cause.** The recipe sees a fall within one series by `resets`, and one below the month's start by the lowest reading. This one is neither.

**Not yet tried.** Comparing each series' first reading with the highest of those that began before it.

**Test.** The script of this name, which is expected to fail.
