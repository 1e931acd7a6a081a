# Open: a pair's newest scrape can count once too often

**Found by** reading, and then shown on real processes. Both replicas scraped 10 times, every 15 s, b 9 s after a. 11 samples show until a's next arrives.

**Cause.** b's last sample is nearer to the time of a's next than to a's last, so it stands in for the next.

**No rule can be right for both.** a sends at 0, 15, … 135 s, and b at 9, 24, … 144 s.

- b may be 9 s behind. Then 144 is the twin of 135, and must be hidden.
- b may be 6 s ahead, have started a scrape later, and have outlived a by one. Then 144 is the only sample of its scrape, and must show.

The samples are the same. Hiding it until a later one came was tried, and [hid a last scrape for good](pair_delete_hides_point_before.md). So the newest reading shows. The excess is one sample, at the series' end only.
