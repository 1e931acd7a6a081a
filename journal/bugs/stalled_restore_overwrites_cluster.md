Superseded in part by [what a restore asks](../restore-asks.md).

# A restore that woke after its repeat overwrote the running cluster

**Found by.** An independent test of the operator's tools, on real processes at 835166c9.

**How it showed.** A restore was stopped with SIGSTOP while it copied. A second one succeeded, and its cluster took writes and split a region. The first then woke, replaced the
settings with the backup's, and only afterwards failed. The split was forgotten, and exports got 503 for good.

**Cause.** `Restore` looked at its target when it began and when it stored the spec. In between it deleted manifests, and stored manifests, settings and baselines
with no condition.

**Fix.** 2aee8096. A restore now has two parts.

1. It copies data files under a numbered claim, which a later run takes over with the next number. `ClaimedStore` checks the claim and the absence of a spec before each
   change. A new file is stored by put-if-absent.
2. It makes everything else in memory, in a `Draft`, and stores the draft's digest as the next claim. None follows that one. Only a run with the same digest may go on, and
   every object is stored by put-if-absent.

A store cannot make one key's write depend on another key, so a process that stops between its check and its request always has that request left. With
one draft for each target, that request either finds its key taken, or adds an object that the cluster has outgrown and sweeps away.

**Test.** `RestoreTargetTest.aRunThatWakesAfterItsRepeatChangesNothingThatTheNewClusterUses` stops a run at each of its calls in turn, while another restores the same or an
earlier backup. It fails without the fix.

**Cost.** Three small reads before each write of a restore or a backup. A restore holds all manifests in memory. One that is interrupted in its second part can only be
repeated as it was; any other needs an empty store. So does the target of an interrupted restore of 0.5.0 that had stored anything.

## Designs that were dropped, on paper

| Design | Why not |
| --- | --- |
| A claim that is checked before each write, and a rerun that clears the target | The one request that is left can be a delete of a manifest or a put of a baseline, in a live cluster |
| Store the spec, check the claim again, and delete the spec if it was lost | A run that stops between the two would later delete a live cluster's spec |

## What is left

A run deletes the data files that its draft does not list. If it stops just before one such request, and a repeat finishes, and the new cluster then makes a file of that very
name, the request deletes it. That takes three runs, the first of a backup with a later epoch. Likewise, a run that is replacing a damaged copy has one plain put left.
