# Cheaper seeds, and planted bugs that name their scenario

## The problem

A seed seemed to cost 3 CPU-seconds, and each planted bug began at seed 0 in a cold JVM. So the check before this one ran under half of the 128 bugs, and left five undecided.

## Seeds

A profile of 128 seeds is flat. The JIT compiler takes 31%, the collector 4% and the checkers 2.5%. No method of ours has 1% to itself, and most of the time is in the production code, so only the JVM's flags changed.

| Seeds 0 to 199, one run each, side by side on a busy machine | CPU-seconds |
| --- | --: |
| Before | 361 |
| Huge pages and compact object headers | 337 |
| And shallower inlining, with fixed and larger survivor spaces | 258 |

All three give the same tally. The last two changes were not measured apart.

## Planted bugs

Most scenarios have one seed in 64, so a bug that needs one took 64 times the runs. A patch now names its scenario. Naming the seed was not chosen, since almost any change shifts the seeds.
A catch counts only if its seed passes without the bug: [six had once seemed caught](fault-suite.md#the-last-check-before-060) by a seed that failed anyway.

| The rarest, on 7ecae81c | Runs of its scenario until one failed |
| --- | --: |
| `finished-delete-begun-again` | Over 400: seed 3943 |
| `undo-writes-nothing` | 343 |
| `promote-silent-learner` | 216 |
| `demotion-before-commit` | 185 |
| `no-resend-mark` | 135 |

**`witnesses-ignored` had not timed out for want of a core.** It led the product into [a flush that never ends](bugs/salvage_flush_never_ends.md), which a salvage reaches without any planted bug.

**`old-log-changes-members` had become harmless.** It passed 400 runs of `ROLLED_BACK_LOG` and 250 of `BRIEF_ROLLBACK`. Since 33c9b053 a leader that is behind logs nothing, so it cannot demote a voter either.
The patch now removes both guards, and the scenario's first seed catches it. The simulator misses the removal of either alone. `WitnessesTest` catches each: the older guard acts alone when a late witness stops a leader that has begun to log.

**Before 0.8.0 the simulator missed `definitions-not-in-manifest`** in 208 runs of `CHAOS`, 197 of `CROSSED_CHORES` and 24 of `DEEP_LOG`. No longer run was made. `TableLifeTest` catches it.
An untested guess at the cause: a simulated upgrade now begins at format level 4, so manifests seldom hold definitions.

## A failure that stays

Seed 203000868 fails `NoReadFails` on e0c77493, as 6884 did on 2b7183d9. It was the one failure in 493 runs of `NOBODY_IS_SLOW`, which makes about one in 30,000 seeds.
Every link is 300 ms slow, so an export takes 2 s, and the tiny log asks for flushes all the time. Fifty snapshots on one node then held 1,066,679 bytes of flushed buffers, of 1,036,610 allowed, and the oldest were ended.
That is [the stated limit](../docs/storage.md), the read fails loudly, and `MemoryTest.slowReaders…` shows it.

| Option | Why not |
| --- | --- |
| Go on from a new snapshot | A batch would show in the region's later series and not in its earlier ones |
| Go on from the flushed file | It has later rows too, and nothing that tells them apart |
| Make writers wait | One slow reader would stop them |
| Excuse it in the checker, or give the scenario more memory | Either would hide a node that ends reads too soon |

## The runs before 0.7.0

Each search was stopped for time, and its count is that of its last progress line. **The aim of 50,000 seeds on the last code is missed.**

| Commit | From seed | Passed | Failed |
| --- | --- | --: | --: |
| eedb8e23 | 200000000 | 811 | 0 |
| 7ecae81c | 201000000 | 1,056 | 0 |
| e0c77493 | 202000000 | 2,952 | 0 |
| e0c77493 | 203000000, only `NOBODY_IS_SLOW` | 492 | 1 |
| f2944cf2 | 204000000 | 781 | 0 |
| **d742de3d** | 205000000, 206000000 and 207000000 | **33,864** | **1** |

All 128 planted bugs were caught: 31 on f2944cf2, and the other 97 on d742de3d. There `demotion-before-commit` took 480 runs.

**Seed 207012326 of `READ_STORM`.** A rule waited 3,465 ms where 1 s is allowed, once in about 530 storms. No answer was wrong. The cluster has one region and two gateways.
The storage node sent about 200 pages a second throughout, but almost no pong in the last three seconds, and gateways repeated the rules' scans. The cause is not known. The seed passes on eedb8e23, which says little, since changes shift seeds.
The fixes for 0.8.0 shifted that seed. The 335th of new storms, seed 800021094, failed the same check: a dashboard outside the storm waited 2,817 ms.
Both came from the run's own panels, which ranked as rules, and the turns among rules were fair. An independent check agreed that the test asked more than is promised. It had them rank as dashboards, and not lower as [first tried](eased-tests.md).
Storms then failed 0 times in 627, against 1 in 648 before, which is too few to prove the failure gone.
