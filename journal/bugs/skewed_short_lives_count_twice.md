# Open: under skew, the lives of a crash loop can count twice

**Found by** the model that measured [the fix for a life of one scrape](skewed_crash_loop_counts_twice.md), whose table has the figures. It is no new bug.
With lives of 5 to 90 s without end and a skew of up to 60 s, nearly half of the increases are too high. With no skew, one history of 22,000 had the counter's old value and 103 were too low, which was not looked into.

**Cause.** Few samples are far enough from a gap to contradict a wrong place.

**What failed.** Five ways to place an edge in the other replica's gaps were built and measured. Three left endless crash loops as they were, and two made them worse.

**Two histories.** a has 5 and 3 at 0 and 60 s, and b has the same at 90 and 150 s. Either b's clock is 90 s ahead and the increase is 3, or the clocks agree, b took over, and it is 8. So no rule is always right, though a better one may exist for long loops.

**Test.** The script of this name.
