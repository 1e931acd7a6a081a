# A rollup in the middle of `restore --match` lost a correction

Suspected when revisions were built, and shown by an independent test. A meter's sum was 101,000, and 100,000 after a restore that exited with 0.

**Cause.** A rollup takes for granted that its times get no more writes, but [a restore writes there](restore_match_refused_for_rollups.md). It sent a series' plain readings, and then each revision, in requests of under 1 MiB. A rollup between two of them made a bucket of the readings, and a raw point inside a bucket does not count.
Rollups run after a change of the rules, and each time an eighth of the raw period has passed.

**The first fix** (f1242d19) sent a series' revisions as one, with the values that show, in the order of time. Any start of that is a right bucket. It needed a second scan, and left two cases open.
A pair's copies cannot be sent as one, since [that fakes resets](restored_raw_pair_fakes_reset.md) (`rollup_during_restore_misses_pairs_correction`). And times whose grace ended during the restore were not folded.

**Fix.** A restore or an import *holds* rollups off, in the whole cluster, and the folding is gone. Lines may then come in any order.

- The hold is a number in the settings. A gateway takes writes at rolled-up times only under a hold that is there, so a command that was paused for too long fails, and no answer depends on a clock.
- A node reads the stored settings after it has chosen a rollup's files. If those have a restored point, its hold was stored before, so a node that is cut off from the controller still sees it.
- Each hold counts as a change of the rules. Afterwards nodes wait for writes in flight, flush, and search all times, as they did after a change. So restored raw points no longer stay raw.
- The command renews its hold each minute, and the controller ends one that is silent for 15.

The price is one more read of the settings for each step of a rollup, and that search once after each restore. Neither was timed.
A node of 0.8.0 obeys no hold. Until the finalize there are no revisions, and a cluster with a replica label refuses rolled-up times.

| Other way, judged on paper | Why not |
| --- | --- |
| The highest revision first | Its bucket would hide the plain readings between two corrections |
| A series' keys in one request | Proxies limit a body to 1 MiB, which is some 30,000 readings |
| A series' copies cut by time, each stretch in one request | An export gives them one after the other, so an import would have to hold whole series. A pair is also judged by samples on both sides of a cut |
| The command makes the buckets itself | Rollups are made of whole files, so one meter would cost its region's history |
| A hold that ends by the retention clock | It needs no controller, but that clock can be set back, which would revive a hold |

**Tests.** Both scripts. `RevisionsModelTest` had rolled up only after its last restore. It now restores in three requests with a change of the rule after each, as `CopiedRollupsModelTest` imports.
