Superseded by [one rule that goes by timestamps](../ha-pairs-by-timestamps.md).

# Deletes hide a pair's sample outside their ranges

Open. **Found by** an independent test that checked clients' records of moves, splits and deletes.

**How it shows.** Replica a missed one scrape, and b's sample filled it. Two later ranges are deleted, with one scrape left between them. b's sample, in neither range, no longer shows, though it is stored. A fuzzer met it 10 times in 15,680 checks.

**Cause.** The interval at a sample is the median of four steps around it. The deletes turn two of them into holes, so the sample seems to be within half an interval of a's scrape before it.

**What was tried,** in 5f862b97 and 860a7166, and undone. A shown point is the twin of one sample at most. So if the shown points on both sides of a sample were each three times nearer to another sample of its replica, it counted as
missed, whatever the interval. That cured replicas that are under a quarter of an interval apart, and not the others. But a stall of the second replica looks the same, so plain use [counted scrapes twice](pair_late_scrape_counted_twice.md).

**Not built.** The finder's idea was to take the shortest step beside the sample for the interval. One short step, as jitter makes, would then show a scrape twice. Times alone seem unable to tell these cases apart.
A delete could record what showed beside its range, as it does for twins. That changes what deletes store.

**Test.** The script of this name.

**Two histories.** a has 0, 60 and 225 s, and b those and 15 s. Either the pair scrapes every 15 s and the rest was deleted, so the 15 must show; or it polls about every minute, and b took its first poll twice. Only a record left by the delete could tell.

**Measured since.** A sample could show whenever the first replica's neighbours both have exact twins. On traces with equal timestamps, 20% missed and a third deleted, hidden scrapes fell only from 33 in 10,000 to 26, and with any offset not at all. It was not kept.
