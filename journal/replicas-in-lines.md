# A JSON line says which label is its replica

A stored key has a replica as a mark with no name. A line had it as a label, which an older series can have too, and the receiver guessed from its present setting. Restores and rescues so doubled sums.

Since b0ce3481 a line may have `replica_label`, which names one of its labels or none. `unflushed --export` always writes it, and `restore --match` wherever the receiver would guess wrong. An exact export writes it while the cluster has a replica label.
A line cannot name a label that the request adds, or a confined token could take off its `db`.

| Option | Verdict |
| --- | --- |
| A member that holds the replica's name | An export by replica would lose the label that programs read |
| Write it in every exact export | 0.7.0 refuses unknown members, so no export could go back. The price is that lines exported with no label set still go by the receiver's |
| Write it in every restore | Built and undone, since [a gateway of 0.7.0 refused all](bugs/match_restore_refused_by_old_gateway.md). So the label must not change during a restore |

## Voids must travel too

We first thought that the copies' points were enough. `PairToolsTest`, which draws pairs, corrections and changes of label, got other joined series back from all three tools: a corrected sample's void still tells the interval.
So a replica's void is the value `{"overwritten":true}`. A void in the unmarked copy would erase the replica's point if lines were reordered, so it is sent as the value that shows there, which the replica's line then replaces.
Both are sent only if all copies of the series are selected. Samples with claims are copied as they show, since nothing writes claims.

## Cost

An import of one metric uses one connection, where it had four. An export by replica makes one more listing. Neither was measured.
A restore with no matcher on the label still gives the joined series: [copies by default failed](bugs/match_restore_keeps_bad_value_in_gap.md).
