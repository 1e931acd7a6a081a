# Read errors that passed made every log node delete its log

**Found by** an independent test of 158cb754, which caused it. No release had it. At a start, each log node's disk answered two reads and then gave `EIO`, with no byte damaged.
Within 6 s every node had deleted its journal. After a forced recovery, none of 200 acknowledged points was left.

**Cause.** Unreadable pages counted as zeros once any read had worked. The index then seemed damaged, the node had no topics, and all its files were garbage before a peer had been asked.

**Fix.** That part of 158cb754 is undone. A read error ends the start, as in 0.7.0.

**Not chosen.** Allowing only a few bad pages, or reading again after a pause. Both guess whether an error will last, and one page of an index is enough for the loss.

**Cost.** [One unreadable sector keeps a log node from starting](unreadable_sector_stops_log.md) again.

**Test.** `RegroupTest.readErrorsAtAStartDeleteNothing`, which fails on 158cb754.
