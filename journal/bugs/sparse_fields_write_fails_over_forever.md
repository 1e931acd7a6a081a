# One write with many choices of fields stalled every leader of its region

**Found by** an independent test of 0.7.0. A request of 30 MiB had 43,000 lines, each with another 100 of 300 fields. It got 204. Live nodes were then deposed 22 times in 50 s, and the region stayed unreadable.

**Cause.** The entry was applied in one turn of the loop, which took over 2 s. Heartbeats stopped, and each heir replayed the same entry. The controller forgot a leader that came back, so the region was not held.

**Fix.** Large entries are [applied in slices](../large-entries.md) (c528ffcf). And a region is held once four leaders in a row are taken for down before any has lived 5 s past its replay, even if they come back (4a149f95).
That count needs a change of node each time, and stops while most nodes are starved of CPU, since overload is no region's fault.

**Cost.** An entry of over 1 MiB is copied once more, and its rows are coded again. That was not measured. Harmless regions that share four such leaders are held until their trial.

**Test.** `LargeEntryTest`, of which three cases fail if entries are applied whole, and `QuarantineTest.aRegionThatOnlyStallsItsLeadersIsHeldToo`.

**A cluster that 0.7.0 left so.** With a measurement for each line, the real 0.7.0 had called nodes down 19 times in 30 s, and answered 503. Its nodes were killed and replaced one by one. The failovers ended with the first new storage node.
All 4M points of the write were then counted, with those before and after it. A first try had one measurement, and on a quiet machine 0.7.0 recovered by itself.

**Left.** A region that stalls its leaders only later than 5 s after its replay is not held. The busiest region of an overloaded cluster would look the same.
