# Deletes still hide a sample of a replica that is far from the other

Open. **Found by** an independent test of [the fix for near replicas](bug-pair_delete_hides_sample_outside.md).

**How it shows.** The replicas scrape every 15 s, 5 s apart, and the first misses a scrape. After two deletes close behind it, the second's sample of that scrape no longer shows, though it is stored. With random offsets,
10% of missed scrapes and 60 deletes, 26 of 11,004 samples were hidden.

**Cause.** Holes lengthen the interval that a read infers. The rule that overrides the interval needs each shown point to have a twin that is three times nearer than the sample.

**What was tried.** A looser rule, in 5f862b97, [counted scrapes twice](bug-pair_late_scrape_counted_twice.md). With replicas a third of an interval apart, times alone cannot tell a missed scrape among holes from a slower poll.

**Not built.** A delete could record what showed beside its range, as it does for twins. That changes what deletes store.

**Test.** The script of this name.
