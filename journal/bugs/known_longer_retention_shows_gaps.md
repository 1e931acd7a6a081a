# A longer retention showed leftovers as if they were whole

The fix below is superseded by [lapses-as-deletes.md](../lapses-as-deletes.md).

Admitted in [the journal](../retention.md#recovery), and shown on real processes by an independent test. **Fixed by [lapses](#the-fix). An earlier attempt lost acknowledged points, and was reverted in 041f101b, with its tests.**

**How it showed.** Under a retention of 1h with a grace of 1 s, one of two files of an old hour was dropped. After `retention forever`, a
sum over that hour gave 100 for 200, with no sign that anything was missing.

**Cause.** Compaction drops expired points file by file, and a longer period showed whatever it had not reached.

## The earlier attempts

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

**Why it was reverted.** The delete outlived a change that timed out, and [took a backfill](waiting_delete_takes_backfill.md) once a flag or 0.5.0 had lengthened the period. The wait also made
[a livelock](gateways_overtake_each_others_rule.md). A next attempt must bound what it removes by when a point was written, not only by its time, in a form that 0.5.0 cannot apply as a plain delete.

**What the attempt left.** Even with it, these showed leftovers, with the warning:

- `--retention` on `up` or `init`, as a script shows. It changes the settings behind the controller. A delete that it stored with them could take the first backfill, and leaving the change to the controller
  would refuse that backfill with 400 on a cluster that says it is ready. Neither was built.
- By reading: rules that need over 1,000 selectors, a controller of 0.5.0, and a lengthening within the grace of a removed rule whose selector a purge has blurred.

## The fix

Nothing is deleted (9ab0ddd1). The change of settings that lengthens retention also records the cutoffs by which files could drop points until then, as a numbered *lapse*, whether the
controller makes it or `--retention` does. Reads apply each lapse to the files from before it. So all regions hide the same time at the same moment, and one that is idle or down has nothing to do.

A file's name says which lapses came before it: `5-12.after3.data`. A flush lists the store's settings after its buffer is frozen, and takes the latest number. A gateway accepts a backfill only once
the lapse is stored, so the backfill's file has at least that number, whatever its node had heard. Every doubt shows a point rather than hides one. The numbers never fall along a region's files, so no
correction is hidden while the value that it replaced shows. Merges take only files with the same number.

A buffer may hold both leftovers and a backfill, so no lapse applies to it. A buffer with expired points is therefore flushed at half of the grace.

| Not chosen | Because |
| --- | --- |
| Each region records its cutoffs in the commit that drops | Regions drop at different moments, so a sum over them would still be short |
| A tombstone, placed when the node hears of the change | A node that is cut off may have taken a backfill by then |
| The number as a field of the manifest's entry | A new manifest version, and a second form of each record in it. The name already goes through splits, backups and restores |
| Merges drop what lapses hide | A purge can make a lapse hide less, and an older file's value would then show without its correction |

**Tests.** The simulator's `LENGTHENED_RETENTION` now has two rounds with backfills, moves and unflushed buffers, and allows no leftover. It failed with lapses ignored, with merges across numbers, and in a run
without both the early flush and the listing. `LapseTest` failed when the flush went by what its node had heard, which `CutOffNodesTest` did not notice. `ExpiredLabelsTest` failed with lapses ignored. `RetentionTest` and
`RetentionGapsTest`, which restores the hidden time with `--match`, were run only with the fix.

**Cost.** One listing of the settings before each flush, and a read of them if they have changed. A flush fails while they cannot be listed. Points past their grace that compaction had not reached can no longer be saved by
a longer period, and take space until that ends. Each lengthening leaves a few files in each region unmerged. It needs format level 3, since 0.5.0 would flush a backfill under a plain name. Speed was not measured.

**What is left.** Leftovers still show, with the warning:

- after a change from before `upgrade --finalize`;
- if they were unflushed for the whole grace: their region was down, or the grace is a few seconds;
- past 64 lapses that each hide something that the later ones do not.

An independent test found three more, since fixed: [a purge](purge_uncovers_other_series_leftovers.md) that forgot a rule uncovered leftovers, [a pair's purge](twin_purge_merges_across_lapse.md) merged across a lapse,
and [clocks that went back](clocks_set_back_show_leftovers.md) recorded none. It also found that the new `LENGTHENED_RETENTION` missed four planted bugs in the order of expiry, since lapses hid their effect.
Half of its runs now have no lapses and the earlier check, and catch all four within three seeds.
The runs with lapses wait 12 s before they lengthen, in place of 3, since leftovers that are still unflushed do show.
