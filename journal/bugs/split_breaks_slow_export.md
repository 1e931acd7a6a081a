# Open: a split breaks a slow export

Found by an independent test of exports in 0.7.0.

**How it showed.** An export of uncached files broke off after its region had split and the first child had moved.

**Cause.** A reader reminds only its region's leader of the files that it needs, and a retired parent has none. That is the finder's reading.

**Test.** The script `split_breaks_slow_export`, which is expected to fail.

**Not yet tried.** It should remind the first descendant's leader too.
