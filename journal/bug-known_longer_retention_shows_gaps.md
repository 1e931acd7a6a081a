# A longer retention showed leftovers as if they were whole

Admitted in [the journal](retention.md#recovery), and shown on real processes by an independent test.

**Still open.** A query now warns, but its sum is as short as it was.

**How it showed.** Under a retention of 1h with a grace of 1 s, one of two files of an old hour was dropped. After `retention forever`, a
sum over that hour gave 100 for 200, with no sign that anything was missing.

**Cause.** Reads knew only today's cutoff, and not how far compaction had been allowed to drop.

**What was done** (144573e9). A change that lengthens retention records that time, in the same version of the settings. A query that reads from
before it has a warning in its answer. The sum is still that of the points that are left: the others were dropped as the operator asked.

| Not chosen | Because |
| --- | --- |
| Go on hiding all before that time | It hides a backfill too, which is the usual reason to lengthen retention |
| Delete the leftovers as part of the change | The command that undoes a mistake would destroy what it could still save, and the delete could take a backfill that a gateway had just acknowledged. Selectors also cannot say "the series that match no rule" |

**Tests.** `RetentionGapsTest` on a real cluster, which failed without the warning, and a case in `RetentionTest` for the bounds.

**Cost.** One more setting, which 0.5.0 carries along and ignores.

**What is left.** Exports and look-ups list what is stored, with no warning. The time is one for all series and says what may have been
dropped, so the warning also shows where nothing was, and after a backfill. A lengthening that 0.5.0 made is not on record.

A whole fix would have each region record the old cutoffs in its manifest, as it does a delete, so that they go on hiding points in the files
from before the change and in no later ones. Gateways could take older points only after every region had done so. That is a new
manifest format and a change in two steps, and was not tried.
