# Open: a late scrape after a missed one counts twice

**Found by** the work on [pair_late_scrape_doubles](pair_late_scrape_doubles.md), as what is left of it.

**Two histories.** a has 270, 310 and 315 s, and b has 272, 287, 302 and 317 s. Either a's 310 is its late scrape of 300, and b's 302 must be hidden; or a missed both and took an extra one as it came back, and 302 must show.

**What was tried.** Measuring the gap from the other replica's previous sample is aimed at this case. But on traces whose true scrapes are known, it trades doubles for hidden samples, which are the worse error. It was not kept.

| Doubled / hidden, in 10,000 | Today | With it |
| --- | --: | --: |
| 2% stall, 5% missed | 16 / 11 | 12 / 12 |
| 2% stall, 20% missed | 28 / 38 | 23 / 40 |
| Jitter of 33%, 20% missed | 121 / 102 | 106 / 123 |
