# Refreshing a long query ended the storage nodes

**Found by** an independent test of the limits of reads. 0.9.0 has it.

**How it showed.** A cached query of 24,000 terms was asked again after 62 scattered corrections. Both storage nodes ran out of heap.

**Cause.** The plan had a copy of every fragment for each range of missing steps, 1.5M in all, and no budget was charged for their lanes. After each lane, `aggregateBytes` walked them all.

**Fix.** The closest ranges are joined until the copies take about 512 KiB, or there is one. A large task keeps one plan and not eight. A lane is charged 512 bytes, and all lanes' groups share one part of the budget, whose size is read at once.

**Cost.** A long query computes some steps again that the cache had. A panel of one selector still has hundreds of ranges.

**Test.** `CachedTaskTest`.

An independent check ran the script again, and it held.
