# Retention that no flag or clock can advance

How a cutoff moves back is superseded by [lapses as deletes](lapses-as-deletes.md).

## The problem

In 0.3.0 each storage node took its cutoff from its own flag and its own clock, and dropped files by
it. Each case below began with 1,000 flushed series an hour old, on real processes. Clocks were moved
with libfaketime, and a joining node was given regions.

| Case | Series left on 0.3.0 | Now |
| --- | --: | --- |
| A node joins with `--retention 12m` | 607 | 1,000; the node is refused |
| One start of `up --retention 18m` | 0 | 1,000; the start is refused |
| 90d, and one node's clock is a year ahead | 469 | 1,000 |
| 90d, and every clock is a year ahead | 0 | 1,000, also during the jump |
| A write that is 100 days old, under 90d | 204 | 400 |

Only the chosen designs were built. The others were dropped on the arguments given.

## Where the state lives

The controller's log stream is fenced and ordered, and was the obvious place. But log disks that are
rolled back would bring back an older, shorter period, and `init`, `up` and `restore` have no log to
write to. So settings are objects in the store, changed by put-if-absent on the next version.

Deleting old versions breaks that compare-and-set: a slow writer can create a version that was
already replaced and deleted. Keeping the last 16 would make it unlikely, and would also keep the
selectors of purged deletes. So one version is kept, and a writer lists the keys after its put and
tries again unless its own is the highest.

## The clock

| Option | Fails on |
| --- | --- |
| The controller's clock | That one clock |
| The median of the nodes' clocks | A cluster on one machine, or one bad time server |
| The newest timestamp written | One meter with a wrong clock |
| Time run, and nothing else | Every stop adds to a lag that never ends |
| Time run, and always catching up at twice the pace | A clock a year ahead eats an extra day each day |
| **Time run, held back by the median, catching up only on a small lag** | A long stop needs an operator's word |

A clock that is ahead cannot be told from a long stop, so both keep data. The clock may go back,
because one that began a year ahead would otherwise refuse every write. Running time comes from the
monotonic clock, capped at two ticks for each tick. Without the cap, 15 of 20 simulator seeds lose data,
since that clock jumps there too, as it can when a virtual machine resumes.

## Recovery

A trash folder would hold dropped files for a day. But merges drop expired points from files that
stay, so recovery would have to undo merges and put old files back under newer corrections. Instead
there are two cutoffs: reads use today's, and compaction uses the earliest of the last day. Recovery is
then only a longer period. It costs one more day of data in the store.

The price of that simplicity: a longer period also shows whatever is left from before the grace
period, which may have gaps. `skerry retention` says from when the data is whole.

## Rules by selector

Of the rules that match, the longest counts. First-match would let the order of two commands decide
whether billing data survives. A file is searched, by its index, when a rule's cutoff passes its end, and is
rewritten only if it has such series. The manifest records the time through which that is done, so
a move repeats no search.

| One run each, 3 storage nodes, a busy machine | 10,000 points, 24 regions | 10M points, 1,200 regions |
| --- | --: | --: |
| Adding a rule, until every node has it | 0.63 s | 0.64 s |
| Removing it, until the points are back | 0.54 s | 0.47 s |
| Half the series out of the store, with `--grace 1s --deletion-delay 1s` | 8.5 s | 4.9 s |
| Bytes of files, before and after | 23,184; 17,101 | 15.2M; 10.6M |

The third row includes a wait of up to 6 s for the nodes' next look at their files.

## Planted bugs

| Bug | Of 20 `REMOVALS` seeds, failed |
| --- | --: |
| `expiry-by-own-clock` | 20 |
| `clock-jump-counts-as-running` | 15 |
| `retention-follows-wall-clocks` | 10 |
| `no-grace-period` | 8 |

The median has no planted bug. Without it the pace limit still holds, and a run is too short for
twice the pace to reach a point. `RemovalLimitsTest` covers it.

## The rules in 0.9.0

These add to [the manual](../docs/removing.md).

A dry run counts in `drops` for 30 s, or a `timeout` of up to 120 s. If that fails, `count_error` says why.

The grace counts running time. Queries of a time that was opened again come with a warning. Clocks that go back act as a longer period does, and retention makes up for a short stop by itself.

To keep files short, days are joined only up to an eighth of the default period, and not at all if that period is under 56 days.

Expired points leave the oldest file first, so that a longer period never shows a value whose correction is gone.
When retention is lengthened, the old cutoffs are stored as a delete, called a *lapse*, so that a partly dropped time does not come back.
