# Deleting a pair's sample uncovers its twin

**Open.** No fix was tried, for lack of time, and the script is its only test.

**Found by** an independent tester of [e830f3ce](ha-pairs-at-read-time.md), which brought it. The replicas scraped 3 s apart. One bad sample was deleted and purged by the
time that an export showed, and the other replica's reading of it then showed, 3 s later.

**Cause.** A delete takes its own range from both copies. The hole is then a gap to `ReplicaChoice.fillsGap`, and the twin lies outside the range.

**Why it is not small.** The scan could count a deleted range as no gap, but a purge forgets the range, and the twin would come back then.
Widening the delete by half an interval would take samples that did show, where the second replica fills a gap beside the range.

**To try.** Have the scan and the purge both erase the samples beside a deleted range that the choice hid before the delete. The purge then needs both copies in view,
across files. Until then, deleting half an interval more on either side, and checking with an export, removes the reading.
