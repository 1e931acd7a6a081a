# Open: `scrub_misses_bad_sectors`

Found by an independent test, whose note follows. No fix has been tried. [Its script](../testing/known-bugs/scripts/scrub_misses_bad_sectors.py) shows it.

The log's scrub reads through the page cache, so bad sectors can add up unseen on all replicas and lose a write.

- Kind: Loss. Already admitted.
- Promise, and so expected: a topic survives one corrupt disk at a time, since each node checks its files continually and fetches what is damaged.
- Trigger: The check reads through the page cache. One entry's sector goes bad on each log disk in turn, with time for several passes between, and no node notices. After the machines restart, the entry is lost. Each disk is an ext4 image of the script's own, changed from below. --control evicts the files from the page cache after each fault.
- Got: BUG: the damage was noticed by []; of the acknowledged point after a restart: every replica lacks it
- Runs: shown once on c41f74ae, on a loaded machine. The control held in its one run.
- Cause, by reading: Scrubber uses cached reads. Needs loop devices.
- 0.5.0: not run.
