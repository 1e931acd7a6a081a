# Deletes and restores that are refused

## The problem

0.8.0 answered four requests with success, and did something other than what was asked. The manual admitted three. Each was run on real processes with default settings.

| Request | What happened |
| --- | --- |
| Delete one reading of a rolled-up hour | 60 went |
| Delete `grid_power_max`, which lines had spelled in two ways | `grid_power_max::grid` stayed |
| Restore after a delete that nobody had followed with `--purge` | The deleted customer was back, with a printed note and exit code 0 |
| Erase `_measurement="meter"`, whose field `active_power` was left only in a backup, and restore | That field was back |

None can be given one right meaning, so each now stops and names the choices. Only the chosen options below were built.

## A range that cuts a bucket

| Option | Against it |
| --- | --- |
| Spare the cut buckets | An erasure leaves readings behind, with 204 |
| Take a share of the bucket, as if its points were evenly spaced | It stores an estimate as if it were exact |
| Refuse by the settings alone | `{site="a"}` would be refused for a rule on a metric that the site does not have, and the aligned range would take raw points for nothing |
| **Refuse if a series that a rule covers has something in the cut part** | One read for each end that the settings leave in doubt. It stops at the first point |

The look does not race with writes, since rolled-up times take none. It also refuses while the points are still raw, because compaction may roll them up at any moment.
That ended a second bug: such a delete left half a bucket, and a restore of it was then refused.

A bucket ends at 01:00:00.000999999, so an end of 01:00:00 cuts it by a millisecond, and nobody means that. A bucket stores the time of its last point, which shows whether anything lies beyond the end.
So an end on the hour is accepted, and is still exact. A start on the hour is not, since it names the last reading of the hour before.

**A wrong guess.** We expected to delete `CutBuckets`. It stays, as does the rule that a tombstone takes whole buckets: a restore applies old deletes from the audit, and a gateway of 0.8.0 sends new ones.

## A second spelling

To widen the selector silently would take another measurement's points, which is the bug that the two names exist to prevent. So the gateway lists the stored names with `::` among the selector's other labels,
and refuses if the selector takes one of two spellings. That includes the other way round, as `__name__!="grid_power_max"` does.

The price is that such a delete needs a read. It is skipped for a selector without a name, for a name with one underscore, and for a selector that has `::` itself, which is thus the way to delete from a region that cannot be read.
On a busy machine, with 400,000 series in eight regions on MinIO, three deletes each took 0.41 to 0.48 s without the read, 0.52 to 0.99 s by a name and a label, and 0.38 to 0.65 s by a pattern of names.
A second spelling that begins between the look and the delete is a concurrent write, which the delete need not cover.

## Deletes since a backup

| Default for a whole restore | Against it |
| --- | --- |
| Undo them, and print that | A script reads only the exit code. And the cluster purges every delete by itself within hours, so its users believe that it is final |
| Keep them | A restore is the only cure for a wrong delete |
| **None** | Every runbook needs one more option |

`--keep-deletes` needed no new mechanism. It has each later line of the audit count as an erasure. With `--match` the default is still to undo, since that is what the command is for.

## What an InfluxDB delete may have meant

Such a delete is refused if the cluster stores a series that it may or may not mean. The cluster cannot look into backups, so the audit's line now has those filters, masked as the others are, even if nothing else was deleted.
Before it writes, a restore searches its backup for them, less what the deletes surely take, and names the series. It reads nothing unless an erasure has doubts.

| Option | Against it |
| --- | --- |
| Always apply them | It takes `net_response`'s points for an erasure of `net` |
| Ask whenever a line has doubts | A bucket without a policy always has one, so nearly every restore would ask, and people would learn to say `ignore` |
| Derive them from the line's selectors | It would serve old lines too, but a delete with nothing certain has no line, and `rp=""` can be meant |

The field needs level 6. Until the finalize a delete with doubts gets 503, unless the cluster has never been backed up. Lines from 0.8.0 have no doubts, and the old hole stays open for them.
A restore from a cluster's own store does not search, and asks whenever another cluster's erasure has doubts.

## Tests

`DeleteRefusalsTest` sends seeded ranges into rolled-up time amid moves and a split, follows each refusal's remedy, and counts the readings. `LaterDeletesTest` makes seeded deletes of plain, paired and rolled-up series
across a backup, a purge, a split, moves and a controller's death, and compares both kinds of restore with a model.

## The rules in 0.9.0

These add to [the manual](../docs/removing.md).

- A comparison of a tag takes only series that have the tag.
- `_measurement="m" AND _field="f"` takes the metric `m_f`. Give both, since `net_response_time` may belong to `net` or to `net_response`. With such a name, it is refused if it matches a series that lines [spelled in the other way](../docs/writing.md#two-spellings-of-one-name), or that no line has written. Delete those with `--match`.
- `bucket=DB` takes the series without a label `rp`. If other policies have matching points, give `DB/RP` or `DB/autogen`. If the db's own name has a slash, give `db` and `rp` instead.

A backup may hold series that would have had the delete refused. The audit lists those selectors as `doubtful`, and [a restore stops on them](../docs/backup.md#erasures).

A delete gets 400 for an unknown parameter. `delete_series` also takes an export's `precision`, `extra_label` and `extra_filters[]`. To delete only the first of two spellings, add `__name__!~".+::.+"`.
