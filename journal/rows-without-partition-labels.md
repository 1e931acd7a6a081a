# Rows without partition labels

## The problem

With `--partition-by site`, a row that had no `site` got partition 0. A second team's million series so went to one region, at 4.9 MB/s against 0.03 for the next,
and no split could divide them. The results of recording rules such as `sum by (feeder)` went there too, and set off the alert that was meant for a misspelt option.

Hashing all their labels is right for a new cluster. In an existing one it would send a stored series' next point to another region, and every query would count it twice.

## The design

One number in the record of splits, the *spread*, says over how many of the first partitions such rows go. Their partition is the hash of their whole key, scaled to it.

- `init` writes the whole range, before the cluster exists.
- An upgraded cluster has 0, which is the old rule. The first split of their region after the finalize sets it to that region's range, in the same write that begins the split.
  No row changes its region, and from then on they are divided as any others are.

Two things could still put a row in the wrong child. A gateway can hear of a split from the parent's leader before it has the new settings, so that notice carries the spread.
And a row can be parsed before the notice and routed after it, so a row with partition 0 is hashed again when it is routed.
`SpreadTest` runs both in the simulator, with a gateway that is cut off from the controller.

The counter of such rows, its warning and its alert are gone. `{site=""}` now asks every region, and [joins](joins.md) cannot assume that such series meet.

## Other ways

| Way | Why not |
| --- | --- |
| Set the spread at the finalize, as [first designed](formats-of-level-4.md) | The finalize and a split could pass each other. With both in one record, whoever knows the split knows the spread |
| A flag in the cluster's spec, for new clusters | It was built first. `SchemaTest` refused it, since the spec is also coded by position. One setting for both cases was shorter anyway |
| Move an upgraded cluster's rows over all regions | Every region would take files from one, which is a new mechanism. Splits already divide a region as far as its load needs |

A misspelt `--partition-by` no longer overloads a region. It costs only the pruning of queries. `status` warns of it from the rows that leaders already sample to find hot keys, so gateways count nothing.

## The rules in 0.9.0

These add to [the manual](../docs/data-model.md).

In a cluster that began before 0.7.0, series without partition labels share one region, until it splits.
