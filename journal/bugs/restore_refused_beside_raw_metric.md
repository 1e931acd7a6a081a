# Open: a restore of rollups is refused beside a raw metric

Found by an independent test of [the fix for cut buckets](raw_backup_restores_part_of_bucket.md). 0.7.0 refuses all rollups.

**How it shows.** A meter has one rolled-up metric and one raw. After a delete whose range cuts a bucket, a restore with the same words exits with 1.

**Cause.** The command asks whether the whole selection is empty over whole buckets, and finds the raw metric's points beside the range.

**Test.** The script of this name.

**Left to try.** Ask that of each series apart.

**Wider than that.** Another independent test showed the same refusal with no raw series, where a coarser rule could match the selector: `restore_refused_by_other_rules_bucket`.
