Superseded by [what a restore asks](../restore-asks.md).

# A restore could not take over from one of another cluster

**Found by.** An independent test of 2aee8096, on real processes at ed22081c.

**How it showed.** The second run exited with "the target holds another file under the name", against the manual. Nothing was lost.

**Cause.** Clusters name their files alike, and the refusal that guards a store of backups applied to restores too.

**Fix.** e0ac8349. A restore checks such a file in its source, and replaces the target's only once the target is bound to its draft. The same goes for a damaged copy. Replacing at once would let an overtaken run's late request spoil the winner's cluster.

**Test.** `RestoreTargetTest.aRunFromAnotherClusterTakesOverAndSpoilsNothingIfItIsOvertaken`, which fails without the fix.

**Cost.** Those files are read twice. If a running source merges one away in between, the restore fails, and needs an empty store.

**What failed, and what is left.** The first attempt failed that test for another reason: a run that met a target already bound copied its own files before it was refused, and left one in the new cluster. It now stores nothing until its draft is found to be the same.
