# Copies that would flatten rollups

## The problem

An export shows a bucket as its last point. The manual's way to change the partition labels is an export to a new cluster, and after hourly rollups that turned a day's 14,400 Wh into 240, and its peak of 270 V into 230.
The export warned in one line and succeeded. `restore --match` into another cluster did the same.

## The design

Both are refused unless they have `--rollups last`. The option takes a word, so that a later form can carry rollups whole.

| How an export finds out | Verdict |
| --- | --- |
| From the rules alone, as the warning did | It costs nothing, but refuses every export without a `start` once any rule exists, even in a cluster's first week |
| The storage node fails at the first bucket | Exact, but the answer has begun by then, so the client sees only a broken connection. Nodes of 0.8.0 would not do it, and the outcome would depend on when compaction ran |
| A listing of the series at rolled-up times | Listings are only near their range, and rules differ by series |
| **A first read of the times that the rules cover,** which stops at the first point past its series' raw period | Built, as `FlattenedRollups` |

The first three were argued. The read happens only if the rules and the range overlap, and before any output. It reads as a delete's count does, so it also finds a bucket that a short range lies inside, where the export would have been empty.
Its cost is that old points of selected series under no rule are read twice.

A restore can be exact, since a backup does not change. It scans the backup's rolled-up times first, and stops at a bucket of several points whose time the receiver would accept. Where the receiver refuses that time, it fails as it did.
At first that scan left out selectors with a matcher on the replica label, as if those could meet no bucket. But `{replica!="b"}` takes in every series without the label, and an independent test restored 114 last points that way with no error.

Remote read and `x[1h]` still show last points, with a warning. They draw graphs, and make no copy.
