# A join with many short-lived partners held a scan's thread

**Found by** an independent test of 0.7.0. A range query of 11,000 steps joined with a metric that had 100,000 short-lived series at one site. Other reads of the node timed out.

**Cause.** Partners with equal values share one array, so memory did not bound their number. Each was still visited at every step of every series, and none of that counted toward the scan's slice.

**Fix** (a14c311e). Partners of one signature that share an array can only be duplicates, so one link stands for them. A chain is then no longer than the arrays that were charged. Pairing counts as work.

**Not chosen.** A count for each step and signature. It would take memory for each of many signatures whose partners now cost none.

**What the test found.** A result's array stayed charged until the region's end, so a join of 20,000 series with a partner that had changed got 422. It is now released.

**Cost.** None known.

**Test.** `JoinTest.partnersThatCameAndWentTogetherCostAsMuchAsOne`, which did not end in 10 s without the fix.
