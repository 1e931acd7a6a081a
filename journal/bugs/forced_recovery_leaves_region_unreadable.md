# A region stayed unreadable after a forced recovery if its survivor lacked an entry

Admitted in the manual, and shown on real processes by an independent test.

**How it showed.** Two log disks were lost while the third lacked an unflushed entry. `force-recovery` exited with 0, and the region's flushed points got 503 until a second one.

**Cause.** The command mended only regions whose loss a leader had noted in the store. Here the entry became lost only with the disks.

**Fix** (36216920). The command no longer decides. The replay passes over any entry from before the recovery that every replica turns out to lack. [The main account](forced_recovery_drops_sound_entries.md) has the design, the tests and the cost.

The script holds. So does a variant with `--survivors l3`, in which the topic also gets back to three replicas in sync.
