# One lifecycle for a region

## The problem

A delete during a split answered 204 and left earlier writes for good. The parent was sealed, and its children took
writes, but a delete still began on the parent. The parent's last manifest then named it as applied, the children took
that manifest over, and so they never applied it to their own writes.

Nothing in the code said that a sealed parent differs from an open region. `openLeader()` returned both, and a split's
state lay in five places: the sealer's `dueAt` and `stopped`, the checkpoint's suffix, the checkpointer's `inherited` and
the data's `awaitsParent`. The simulator split regions during deletes, but its uploads took no time, so the window between
the seal and the parent's last flush lasted a few milliseconds.

## Options

Only the last was built.

| Option | Against it |
| --- | --- |
| One more test of `stopped` in the deleter | It fixes this caller, and leaves the next to guess again |
| Children do not inherit `appliedThrough` | They would apply old deletes again, to writes that came after the 204 |
| The controller holds deletes back during a split | A leader can still seal between the controller's look and its survey |
| **A sealed `Stage`, and a delete begins only where the region holds its whole range** | A delete that meets a seal waits for the parent's last flush and the children's first checkpoints |

A delete that began before the seal may still commit after it. That is right: whatever the children hold was written after it began.

Four stages were planned, and six were needed. *Opening* replaced the leader's `open` flag. *Stopping* lies between the last
write and the committed seal, where reads must already be refused but gateways must not yet hear of the children.
Followers have no stage, since they decide nothing; they still ask the data whether it has its first checkpoint.

`Region`'s flags went to what they belong to: the last order, the `CatchingUp` role, the last report, and a sealed `Standing`
in place of `described` and a `shownThrough` of -1. One boolean is left, which the memory governor sets.

## Evidence

| | 0.4.0 | a3cfd5f |
| --- | --: | --: |
| Real processes: 12 splits under load, uploads at 200 KiB/s, a write and its delete every 250 ms. Deletes that answered 204 and left points, one run each | 30 of 49 | 0 of 48 |

`DELETE_MID_SPLIT` slows the simulated uploads. The planted bug `delete-begins-after-seal`, which is the old behaviour, fails 7 of 40 seeds.
