# What losing a site costs

## The problem

The manual said which faults are tolerated, but not what an operator loses with a site, or for how long. A cluster in two zones was shown as healthy, though one of them could acknowledge writes alone.
[The page on sites](../docs/sites.md) now says both, from these runs.

## Method

`tools/bench/lost-site` starts ten `--small` processes with 24 regions, one topic, a directory as the store and `--flush-age 20s`. It loads 20M points, and then sends a reading of 100 sites up to ten times a second, with no retry.
A lost zone is frozen, so that its connections stay open. Where an operator must act, the script runs the runbook's commands at once. It then exports the readings, and compares them with what was acknowledged.

The build was 7cf5fdc73. The machine had 32 cores and a load of 70 to 180, so the times are upper bounds for this size.

## Every run

| Case | The longest write, in s | All regions read after, in s | Lost |
| --- | --- | --- | --- |
| Three zones, losing a, b and c. Zone a led the log | 0.8, 0.6, 1.2 | 1.3, 1.0, 1.7 | None |
| Two zones, losing the one with one copy | 1.2, 1.0, 2.4 | 1.7, 1.6, 3.3 | None |

No write failed in those.

| Case | Serves after, in s | Points lost, of 29,000 to 40,000 | The oldest of them, in s before the loss |
| --- | --- | --- | --- |
| Two zones, losing the one with two copies | 8.5, 15.9, 19.7 | None | |
| The same, after the other was frozen for 10 s | 12.6, 14.7, 10.1 | 6,770, 7,250, 7,200 | 9.9, 10.0, 9.9 |
| Every machine: `force-recovery` in place | 12.2, 10.8, 8.5 | 10,813, 7,723, 10,303 | 17.2, 17.5, 16.9 |
| Every machine: `restore` from the store | 7.4, 17.9, 8.7 | 10,666, 8,917, 9,960 | 17.8, 17.4, 17.1 |
| The store too, 30 s after a backup's command began | 11.0, 9.6, 6.2 | 26,400, 24,700, 27,000 | 28.2, 28.1, 28.6 |

No value was wrong in any run.

## A wrong guess

We expected `force-recovery` alone to end the case of a link that fails first. In its first run the topic served nothing for 120 s. The lost zone had flushed while the survivor was away, so the survivor [asked](forced-recovery-asks.md) whether to replay.
That is the likely way to lose one of two sites, so the page names `unflushed --replay` beside the recovery. The script now answers, and the topic asked in all three later runs.

## Not measured

Delay between zones, S3, several topics, a zone's return, and a restore of more than 20M points.
