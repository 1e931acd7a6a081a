Superseded by [one rule that goes by timestamps](../ha-pairs-by-timestamps.md).

# The second replica's last sample could stay hidden for good

**Found by** an independent test of 38744298; the rule dates from e830f3ce. The second replica scraped 3 s before the first, and outlived it. A delete left one sample that only it had taken, which then vanished.

**Cause.** The choice hid the second's newest sample while the first's next was "not yet due". Only a later sample ended that wait, so it also hid the last scrape of a pair that had stopped.

**Fix** (b64c668e). The rule is gone. A limit in time would have put a clock into the choice, and nodes would then disagree on the same data.

**Tests.** `PairReadsTest.theSecondsLastScrapeShowsThoughItCameBeforeTheFirstsWasDue` failed without the fix. The simulator's `EachScrapeShowsOnce` had an excuse for this very case, and now has none.
The script holds with and without its control.

**Cost.** Where the second replica scrapes first, its newest sample shows until the first's arrives and takes its place. Before, that happened only when the first was late.
A second replica that is half an interval or more behind looks the same, so its newest sample counts as one more scrape until the first's next arrives. `pair_of_many_devices_stored_twice`,
whose replicas are exactly that far apart, sums nine scrapes of eight, which is within its limit.
