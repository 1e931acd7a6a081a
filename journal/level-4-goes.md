# Level 4 goes, and what it stored

## The problem

Ten of the 70 open bugs of 0.8.0 showed only at format level 4, that of 0.7.0. A review counted 17 constants for levels and 37 comparisons, of which about 30 could never be false again once 0.9.0 ran at levels 5 and 6.
Nothing told those from the ones that read old backups.

Deleting the branches does not end all ten. Three are faults of data, which 0.8.0's finalize left in place:

| Stored by 0.7.0 | Fault | How long it lasted |
| --- | --- | --- |
| A table of series, in one copy | Its loss stops the region, with acknowledged writes in the log | Until the region's next flush, so an idle region's first writes were always exposed |
| Log entries, under one checksum for a batch | One bad bit on the last disk costs other regions' entries | Until they were flushed |
| Pages of the audit, with no chain | A restore misses a lost one, and brings an erased customer back | For good |

## One enum

`Feature` names everything that depends on a level. There are two questions: whether the cluster may use a feature now, and whether a backup or store was written with it. `FeatureTest` reads the compiled code, and fails if the first is asked
of a feature at or below the oldest level. So raising that level lists the code to delete.

| Option | Verdict |
| --- | --- |
| A flag on each constant, for running or reading | One feature can be asked both ways. And a flag is only its author's word |
| Gates that read `@Since` off a record's class, as `FormatLevel.allows` did | Deleted. It was a second way to ask, and six of its seven uses at run time were in the log, where no search for a constant found them |
| A constant for every `@Since` of the past | About 25 constants that no code would ask about. Released records keep their number |
| **Two methods, told apart by a test** | Chosen |

**A wrong guess.** A backup's firm hold looked like a gate on the running cluster. But `skerry backup` may be pointed at a store of any level, as it should be before a stopped upgrade, so that comparison stays.
`takesInquiries` also did a second job: it was false until a node's first reply on a connection. That part stays, as `hasReplied`.

## Ending the old data

The aim was no new step that has to be remembered across a crash. The finalize does what it needs *before* it raises the level, and only in a cluster that began before 0.8.0. So level 6 itself says that the work is done, and a repeat starts again.

**Log entries** need a flush, which the finalize asks for as an operator would. The first plan also closed every journal segment. That proved needless: a log node begins a new segment and a new index file at each start, and each has
been restarted into this release. Older files matter only for their unflushed entries. The price is that such a finalize waits for a region that cannot flush.

**Tables** need no finalize. A leader whose manifest has a single copy starts its table again, as it does for a quiet one. A busy region has long had its second copy from a flush, so this reaches only idle ones, and those of a stopped upgrade.
Storing a second copy without a flush would have been a new kind of checkpoint.

**The audit:**

| Option | Verdict |
| --- | --- |
| One new page that lists the old ones, as [planned](formats-of-level-6.md) | A new stored field, and a second thing for backups and restores to follow. It could be written only after the raise, so a crash between the two needs a memory |
| The list in the settings | Every purge makes a page, and the settings go to every node at each change |
| Storing the old lines again in new pages | A restore may ignore a lost page that is older than its backup only because the chain is in the order of time. These would break that order |
| **Linking the old pages in place** | Chosen. Masking already rewrote pages under their keys, and 0.8.0 reads the result |

These were argued, not built. `AuditChain` links the old pages to each other first, and to the chain last. Linking from the newest down would also resume after a crash, but of two finalizes at once, one could then skip a page that the other had just linked.
`AuditChainTest` kills a run, starts a second, and has the controller store pages, each at every call of the store. A page that was already lost before the finalize stays unnoticed, since nothing ever named it.

## Evidence

Each script has the real 0.7.0 store something, crashes the cluster into the real 0.8.0 and finalizes, does the same with 0.9.0, and then causes the fault. They ran once each, and once with 0.8.0 in place of 0.9.0.

| Script | Ending on 0.8.0 | Ending on 0.9.0 |
| --- | --- | --- |
| `old_table_lost_after_finalize` | The region is blocked | All 4,000 points show |
| `old_entries_damaged_after_finalize` | 233 of 240 other points are lost | None is |
| `old_audit_lost_after_finalize` | The restore succeeds | It stops, and names the page |

The ten scripts of level 4 now start from a cluster of 0.8.0, and hold before its finalize. What their faults did to data at level 4 is not undone: a correction that a backlog replaced is gone, and a series that was restored without its spelling has none.

The branches were worth little: about 120 lines of main code, where the review had guessed 350. Ending the old data added more than that. The gain is that ten behaviours no longer exist.

## The check of the upgrade

0.9.0 changes [what a replica's write means](formats-of-level-6.md#rank-corrections-pairs-and-revisions) after a point without the label, and must not change what old ones meant. A model of 0.8.0's rule would have been a second copy of its hardest code.
So `UpgradedAnswersTest` uses the real 0.8.0 as the model. One cluster lives the same random history three times, under three values of a label: on 0.8.0, on mixed releases, and on 0.9.0 before the finalize. All must answer alike, at every stage and from three backups.

Its first failure was its own. The restore of the first backup found the cluster's store, and rightly applied the erasures of a later purge.
