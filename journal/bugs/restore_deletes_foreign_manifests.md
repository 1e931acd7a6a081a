# A restore deleted other programs' files under `manifests/`

**Found by.** An independent test of the operator's tools, on real processes at 835166c9.

**How it showed.** `manifests/prod/grafana.yaml` in the target was gone after a restore that exited with 0.

**Cause.** To clear an interrupted run, `Restore` deleted everything in that folder.

**Fix.** 2aee8096, with [the stalled restore](stalled_restore_overwrites_cluster.md). A restore deletes no manifest any more, and of data files only those with Skerry's names in a target that it has claimed.

**Test.** `RestoreTargetTest.otherProgramsFilesStay`, which fails without the fix.

**Cost.** None.
