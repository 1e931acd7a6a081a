# A log that is behind the store

What a forced recovery replays is superseded by [asking the operator](forced-recovery-asks.md).

## The problem

Only the log knew which manifest was a region's current one, and a leader deleted whatever that
manifest did not list. So an old log gave short answers, and then made them true. On 0.3.0, with
1,500 flushed points in 72 files, `--deletion-delay 2s`, and a read 8 s after the start:

| Case | 0.3.0 | Now |
| --- | --- | --- |
| All log directories from after the first 500 points | Ready; 500 points, 24 files | `up` exits and names the way out; 72 files. After `force-recovery`, every point |
| One such directory, the others lost, `force-recovery` | 500 points, 24 files | 1,500 points, 72 files |
| All lost, `force-recovery` | 0 points; the files had not been swept yet | 1,500 points, 72 files |

## Where the mark lives

The first three options were weighed on paper, and not built.

| Option | Requests | Why not |
| --- | --- | --- |
| A commit marker after each checkpoint | A third upload for each flush | Half as many again, and a flush is not safe until the marker is up |
| A mark for each topic alone, on a timer | One upload a topic a period | A rollback inside the period still deletes flushed files, and a restore misses the last flushes |
| Each new leader lists its region | A listing in every move and failover | It is inside the write pause, and a follower could no longer take over without the store |
| **The manifest's key is the mark** | None for a flush. One listing a topic when a log node starts, and one more in each sweep | Chosen |

A manifest holds only committed entries. So, committed or not, it proves that the log had reached its
epoch, its sequence and the checkpoint before it. Those now stand in the key, under one prefix for each topic.
Disks cannot go back without a restart, so a replica reads the mark when it starts, and elections need no store.

Two details took most of the thought.

- A manifest one version ahead is normal: its checkpoint may never have been committed. It counts against the log
  only if the checkpoint's own manifest is gone. For that to be enough, manifests are now deleted before their files.
- A topic that is held must change nothing that would make the right disks look old. With the planted bug that
  lets it demote a voter, 7 of 40 seeds could not start on the right disks again. The first scenario missed that
  bug in 40 seeds, since no node died while the topic was held.

## A rollback that passes no flush

The first version left this undetected, as a limit. But `--flush-age` is 30 minutes, so a quiet cluster could lose that
much without a word. Each leader now also stores its regions' epochs and sequences every 10 s if they have changed. With
60 topics that is at most 6 uploads a second, and nothing waits for them. What stays unseen is a rollback of every disk by
under 10 s with no flush in it; closing that would put the store on the write path. [Witnesses](rollback-witnesses.md) close it instead.

## The way out

Going on from the store without being asked was rejected: the log may have lost acknowledged writes, and only the operator
knows whether the right disks exist. `force-recovery` stores a baseline, and the leader logs one command that moves every
region to the store's newest manifest. The epoch jumps by 1,000,000, so that no key is written twice and the old manifests
stop counting as proof. A later rollback is caught again, by the manifests above that epoch.

Manifests of 0.3.0 have no sequence in their keys. The first start of a later release reads them once for each topic and
stores the list. Old 0.3.0 log directories beside a newer 0.3.0 store were held in the same way, and forced with no loss.

## Checks

`ROLLED_BACK_LOG` passed 900 seeds, the last 300 on the final design. A leader that ignores the mark fails 17 of 40,
and a baseline that keeps the log's manifest 17 of 40.
