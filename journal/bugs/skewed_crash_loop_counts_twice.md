# Open: under wide skew, lives of a scrape or two can count twice

**Found by** the model that measured [the fix for two restarts](skewed_double_restart_counts_twice.md), as what is left of it.

With up to 45 s of downtime at each of three restarts, and up to 300 s of skew, 10 of 2,000 increases have the counter's old value. Before that fix 543 did. With skews of up to 60 s none does.

**Cause.** Between two gaps, a replica's few samples contradict no place that is tried, so a nearer, wrong one is taken. Counting gaps as evidence was tried, and was wrong with no skew at all.

**Two histories.** In a gap of a's, b has a high value and then a low one. Either b's clock is ahead, and a has shown that restart already; or the clocks agree, and it is another. Only the samples around them tell, and a crash loop leaves few.
That is no proof for the script's samples, where one of a's does contradict agreeing clocks. The bug stays open because the attempt failed.
