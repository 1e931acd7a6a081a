# A pair's correction of an unmarked point never shows

**Open.** No fix was tried, for lack of time, and the script is its only test.

**Found by** an independent tester of [e830f3ce](ha-pairs-at-read-time.md), which brought it. A point was stored by 0.5.0, or put back by `restore --match`.
Both replicas then wrote another value for that time and got 204, and reads still showed the first.

**Cause.** `ReplicaChoice.of` puts unmarked points first, whatever the order of the writes.

**Why it is not small.** Letting a marked point win at an equal time only turns the bug round: an import that corrects a pair would never show.
The order of writes is needed, and the scan has it only between sources. Within one file, copies are separate series, with no order between them.

**To try.** Settle it where the order is still known: when a buffer is read or flushed, and when files merge, drop an unmarked point for which a later write to a copy has the same time.
The scan must then do the same between sources.
