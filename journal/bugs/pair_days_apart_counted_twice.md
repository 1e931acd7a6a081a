Superseded by [one rule that goes by timestamps](../ha-pairs-by-timestamps.md).

# Open: replicas that poll over 38 hours apart are counted twice

**Found by** the work on [weekly_pair_counted_twice](weekly_pair_counted_twice.md), as what is left of it. Both polled weekly, two days apart, and 8 polls added up to 16.

**The attempt.** The scan's third round was made to take every sample with nothing within 38 hours. The 8 polls then showed as 8. But a new series' first sample looks just the same until its twin comes: an instant query
of one scanned 26,400 hours. Wherever series come and go, most queries of the last minutes would open every file of a region, and need the object store. It was not kept.

This is a matter of cost, and not impossible. An index of each series' first and last time across a region's files would tell the two apart.

**What helps.** Poll from both replicas on the same day.
