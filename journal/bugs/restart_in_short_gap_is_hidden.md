# Open: a restart in a gap of one scrape is hidden

Found by an independent test of the fixes to pairs.

**How it showed.** Clocks agree. One replica has 62, misses a scrape, and has 240. The other has 62, 40 and 340. `resets` is 0, and `increase` is 443 where 506 is right. Of 3,000 counters with a restart near a gap, 10 were wrong.

**Cause.** 8e3fb225 brought it. By reading, `Skew.passes` lets a reset pass any higher value, so the 40 is dropped as out of order.

**Test.** The script of this name.

**Why that commit stays.** Another independent test found 114 of 4,000 counters too high on 0.7.0, and 4 with all of this release's rules for skew. That commit alone was not weighed.

**Left to try.** Keep a gap's point that is its own copy's reset, if the shown points have no fall near the gap.
