# A log node that was paused during a write was set aside for a slow disk

**Found by.** The fault suite, on a busy machine. `stutter-storage` failed because a log node was set aside beside the stuttering storage node. The code was that of 0.6.0.

**Cause.** The scenario before it had stopped that log node for 25 s, in the middle of a write. `WriteTimes` tells of a slow write for as long again as it took, so the node
reported a 25 s disk for 25 s after it woke. The controller's log said "a write to its disk takes 25024 ms, against 3 ms on other log nodes".

**Fix.** A write is told of for a second at most after its end. That is under the 1.7 s that a verdict needs. A disk that really hangs is still seen, since a write of over a second is told of while it runs.

**Test.** `DiskTimeTest.oneVeryLongWriteIsSoonForgotten`. Without the fix an 8 s write is told of to 400 pings, and with it to about 50.

**Cost.** A disk whose writes take between 1 and 1.7 s, with longer quick spells between them, is no longer set aside.

**A wrong guess.** The machine's load was blamed first, and then the removal of the gateways' pause detectors. The controller's log named the cause.
