# A cutoff moves back only behind a delete

Supersedes the fix in [bug-known_longer_retention_shows_gaps.md](bugs/known_longer_retention_shows_gaps.md), and closes
[bug-purge_slows_reads_by_many_rules.md](bugs/purge_slows_reads_by_many_rules.md).

**Problem.** Compaction drops expired points file by file, so a longer period must not show the rest. 0.6.0 recorded the old cutoffs as a numbered *lapse*, stamped each file
with the latest number, and hid a lapse's points in files with a lower one. That was a second kind of tombstone that never ended, and each of its gaps needed a guard:

- A buffer has no stamp, so buffers with expired points were flushed at half the grace. A region that was down for the whole grace still showed its leftovers.
- A stamp must not be too low, so every flush first listed the settings in the store, and failed if that did.
- Only 64 lapses were kept.
- A purge had to forget the label values of removed rules, but the lapse had to go on matching. So rules were masked, and matched by hashing each value.
  With 60 such rules a read of 400,000 series failed for good.

**Why the first attempt with a delete failed** (e66bdb6a). It ran the delete first and stored the longer period afterwards. The two were separate facts, so the delete outlived a change that
had timed out, `--retention` then lengthened the period, and the delete took the back-fill.

**Choice.** The longer period and the delete are one version of the settings, and *the unapplied delete is itself the old cutoff*: reads and writes stop at the cutoffs of every such delete in the
list. So the version that marks it applied is the one that opens the time, and nothing else can. A second lengthening, a flag or a takeover finds the time still closed. There is no further state.

| Option | Verdict |
| --- | --- |
| The operator reopens the time with a command of its own | Equally safe, since either way only points past their grace are deleted. But "lengthen, then back-fill" would get 400, and senders drop such batches. A cluster whose clocks were set back by more than its period would refuse all live writes until someone noticed |
| Spell the lapse as ordinary selectors, as e66bdb6a did | "The series that no longer rule matches" needs negated conditions, whose number multiplies with the rules. That attempt gave up past 1,000 |
| Selectors that match everything, narrowed by the cutoffs | Any code that overlooked the narrowing would delete too much |
| **A `Deletion` with cutoffs and no selectors** | Chosen. Code that overlooks the cutoffs deletes nothing. Tombstones, splits, backups and purges carry it as they do any delete |
| Answer the command before the delete is applied | A 200 would no longer mean that a back-fill is taken |

Only the chosen one was built.

The test for a lapse is now exact about undoing a mistake: there is none if each policy that files go by is no longer than one that they went by before. 0.6.0 recorded a lapse then too, which
cost nothing there, but a delete would make the undo wait for every region.

**A purge** that must forget a removed rule lets files keep more, which is a lapse. It now records that delete when it begins, and purges it with the others. Nothing is masked any more.

**What 0.6.0 stored.** At the finalize its lapses become one delete, which keeps their numbers and so spares the back-fills that they spared. The next purge ends it.
Two things that were meant to go had to stay:

- `MaskedRules`, as a reader. A masked rule cannot be approximated: hiding more loses points that 0.6.0 showed, and hiding less shows leftovers. Backups hold such rules for good.
- The listing before a flush, below format level 4 only. A controller of 0.6.0 can still record a lapse then, and a stamp that is too low would hide a back-fill.

`LapseStamps`, `ExpiringBuffers` and the masking are gone. Below level 4, points that stay unflushed for a whole grace can therefore show after a lengthening, with the warning.

**Measured** once, with `sum(count_over_time(m_v[1d]))` over 400,000 series after 60 rules with expressions had been removed one by one, on a busy machine: 5.4 s before the purge and 0.5 s after it.
In 0.6.0 the read failed after the purge. The 5.4 s is the price of 60 tombstones with up to 60 rules each, and lasts until their purge, an hour at most.

A real 0.6.0 cluster with 20 masked rules and 100,000 series took 15 s for that read. After its upgrade it took 17 s, and 0.5 s once the finalize's delete was purged.

Lengthening took 0.9 to 1.1 s with 24 regions, and 1.4, 2.0 and 12.9 s with 2,000, the last for the first flush of every region. An ordinary delete then took 0.3 to 0.5 s and 1.3 to 2.5 s.
These are three runs each, on a machine with three times as many busy threads as cores.

**Cost.** A lengthening flushes every region, waits for one that has no leader, and holds later deletes up meanwhile. A purge follows within the hour.

**Tests.** `LENGTHENED_RETENTION` now leaves points in buffers through the grace, purges, and in a third of its runs begins at level 3 and is finalized with back-fills in buffers. It catches the planted bugs
`tombstone-ignores-lapses`, `reopening-answered-early` and `old-lapse-takes-backfill`. `CutOffNodesTest` and `RetentionGapsTest` have a region that is cut off or down for the whole grace.
`SavedClusterTest` opens lapses that the real 0.6.0 stored.

**A backup that outlasts the delete.** A restore applies the deletes that a region's copy missed. It takes them from the settings, or from the audit once they are purged or 100 later ones have finished.
This delete has no audit line, so a region that was copied before it showed its leftovers after the restore. `RestoredDeletesTest` reproduced both ways, and the same in a restore from a running cluster's store.

The settings now keep the id of the latest such delete that they have forgotten. If it had not finished when the copying began, a backup goes over the regions again, which copies only new files,
and a restore from the cluster's own store fails and can be run again. The second pass begins after that delete, so only another lengthening can cause a third. Two other ways were not built:

- An audit line would need the rules' label values masked, which is the mechanism that this change removed.
- Going again after any purged or crowded-out delete needs no new field, but a steady stream of deletes would keep a backup from ever ending.

**What is left,** by reading. With `--accept-data-loss`, a restore or a forced recovery can take a region back to a manifest from before a delete that is forgotten, and that region then shows its leftovers, with the warning.
So can points that stay unflushed below level 4. This is why `ExpiryOrder` stays: those leftovers may be incomplete, but none is a value that was corrected. A third of the
simulator's runs lengthen retention with no lapse, to check that.
