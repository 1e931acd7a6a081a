# Open: `late_killer_region_never_held`

Found by an independent test, whose note follows. No fix has been tried. [Its script](../testing/known-bugs/scripts/late_killer_region_never_held.py) shows it.

A region whose leaders die over 5 s after replaying it is never held.

- Kind: Crash. Already admitted.
- Promise, and so expected:  (P8): no one region stops the others. A region whose leaders die one after another is held.
- Trigger: That counts only deaths within 5 s of the replay. Here each leader of region 0 dies 7 s after it, as at a flush that kills, and the region is handed to one node after another. The deaths are SIGKILLs, which the controller cannot tell from crashes. --control kills at once.
- Got: BUG: after its leaders ['s1', 's3', 's1', 's3', 's1'] died in turn, region 0 is active; problems: ['The cluster runs without node s1.']
- Runs: shown once on c41f74ae, on a loaded machine. The control held in its one run.
- Cause, by reading: A leader that lives for 5 s clears the suspicion. SIGKILL stands in for the crash: no input that kills was found.
- 0.5.0: not run.
