# A longer retention showed leftovers as if they were whole

Admitted in [the journal](retention.md#recovery), and shown on real processes by an independent test. **Open. The fix below lost acknowledged points, and was reverted in 041f101b, with its tests.**

**How it showed.** Under a retention of 1h with a grace of 1 s, one of two files of an old hour was dropped. After `retention forever`, a
sum over that hour gave 100 for 200, with no sign that anything was missing.

**Cause.** Compaction drops expired points file by file, and a longer period showed whatever it had not reached.

**First** (144573e9), such a query got a warning. Its sum was as short as before.

**Attempt** (e66bdb6a). If a change lets files keep a series for longer, the controller stops the retention clock, deletes that series' points from before the old
period and its grace, waits until every region has applied that, and only then stores the change. Until then gateways refuse those times, so the delete was thought to take no backfill.
`Leftovers` spells "the series that no longer rule matches" as selectors with negated conditions, so no format changed and nothing waits for `--finalize`.

The delete has no audit line. With one, the next purge would make an erasure of it, and no restore could bring the expired time back.

| Not chosen | Because |
| --- | --- |
| Never read below the horizon that expiry has passed | It bars a backfill and `restore --match` for good, which are the usual reasons to lengthen retention |
| Record the old cutoffs in each manifest | That is a tombstone in a new format |
| Delete only when the new period shows the leftovers | A small step would forget the old cutoff, and a second would show them |

**Tests.** The simulator's `LENGTHENED_RETENTION` has a second round, and `RetentionGapsTest` restores the hidden time after a purge. Both failed with the fix taken out.
`LeftoversTest` compares the deletes with the cutoffs for 1,000 seeded pairs of policies. `CutOffNodesTest` expected a longer period to succeed while a region's only node was cut off, which is
when its leftovers would show. That case now lengthens as a start's flag does, and two new ones show the wait.

**Cost.** Points past their grace that compaction had not reached can no longer be saved by a longer period. Such a change flushes every region, waits for one that is down, and is followed
by a purge. Undoing a mistake within its grace, back to the earlier period, needs no delete.

**Why it was reverted.** The delete outlived a change that timed out, and [took a backfill](bug-waiting_delete_takes_backfill.md) once a flag or 0.5.0 had lengthened the period. The wait also made
[a livelock](bug-gateways_overtake_each_others_rule.md). A next attempt must bound what it removes by when a point was written, not only by its time, in a form that 0.5.0 cannot apply as a plain delete. That was not built.

**What the attempt left.** Even with it, these showed leftovers, with the warning:

- `--retention` on `up` or `init`, as a script shows. It changes the settings behind the controller. A delete that it stored with them could take the first backfill, and leaving the change to the controller
  would refuse that backfill with 400 on a cluster that says it is ready. Neither was built.
- By reading: rules that need over 1,000 selectors, a controller of 0.5.0, and a lengthening within the grace of a removed rule whose selector a purge has blurred.

**Third attempt, which is not merged.** The change of settings records the old cutoffs under a number, and reads apply them to files from before it. A flush asks the store for the latest number and puts it in the file's name, so no
backfill is hidden, nothing is deleted and nothing waits for a region. The script held, also with `init --retention`, and so did 300 simulator seeds. But the extra call changes the schedule of `FloodTest`, whose fourth case then
has a light write wait 1.1 s, as the region closes while its new leader holds inherited entries. That must be fixed first.
