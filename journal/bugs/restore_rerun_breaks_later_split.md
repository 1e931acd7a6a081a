# A repeated restore kept the first run's baselines

**Found by.** An independent test of the operator's tools, on real processes at 835166c9.

**How it showed.** A restore failed at its last upload, and was run again with an earlier backup. It exited with 0. The first split made a topic whose baseline the first run had
left, and the children never opened. The audit also listed a delete that had been undone.

**Cause.** A rerun cleared only `manifests/`, and left baselines, audit pages, the format level and data files.

**Fix.** 2aee8096, with [the stalled restore](stalled_restore_overwrites_cluster.md). Until its draft is final a restore stores only data files, and a rerun deletes those that it does not
list. After that, a run with another draft is refused and asks for an empty store. That is what the script now meets.

**Test.** `RestoreTargetTest.aRunAfterAnInterruptedOneGivesWhatACleanOneDoesOrIsRefused` fails a run at each of its calls, and compares the rerun's store with a clean one's, byte
for byte. It fails without the fix.

**Cost.** That refusal. Clearing the first run's objects would be kinder, but is unsafe while that run may still be alive.
