# The log overwrites its dead files of runs

## The problem

On twelve storage nodes the slowest writes [waited for the log's syncs](tail-by-phases.md#what-stands-still-the-disk), for no known reason. Their p99 was 62 to 76 ms, against an aim of 50.

## What the syncs waited for

The whole day ran on a machine that ran nothing else, for 40 s and then 35 measured, with more and more of its folders in memory. The file system was ext4 with `discard`. Each row is one run of 881975ea4, and no answer was wrong.

| In memory | p99 in ms: Telegraf; Prometheus; vmagent; head-ends | A cut's p99 | The disk, MB/s: written; discarded |
| --- | --- | --: | --- |
| Nothing | 60; 68; 70; 70 | 47 | 230; 119 |
| Nothing, and caches sync each file | 62; 68; 70; 70 | 47 | 260; 119 |
| Storage nodes' caches | 69; 79; 76; 79 | 58 | 230; 119 |
| Those and the store | 67; 76; 77; 75 | 56 | 220; 119 |
| Those and the log | 48; 52; 55; 52 | 25 | 0; 0 |

So it is the log's own work. In each of the four runs on the disk, all writes' p99 was 53 to 58 ms from second 25 to 35. Then discards began, took a third of the disk's time, and the p99 rose to between 59 and 93.

The log writes each small entry twice: to a segment, and then to a [file of runs](replay.md). Dead segments were kept for reuse, but files of runs were always new. So each one made the log free as much: at first a spare segment, to stay within the budget, and later a dead file of runs.
And a log at its budget had no room for any spare, so it freed its segments too.

**Wrong guesses:** the kernel's write-back of caches, and that a log trims nothing in its first 90 s. It trims no entries, but the earlier hour had left it spares.

## The change

A file of runs now takes over a spare of either kind, and is cut to its size. Spares may pass the budget by four segments, if the disk has the room that regrouping needs.

- **A spare file of runs has a draft's name.** A start would load it otherwise, long after its topic had gone or been cut. Every release deletes drafts, so no format changes.
- **Segments take only segments,** whose old batches a start knows how to tell apart.
- **A wipe** drops spares of both kinds, as it did segments. A file in which the scrub found damage is not reused.

| Other ways, not built | Why not |
| --- | --- |
| Free in smaller steps | They were 2 MiB already |
| Advise against `discard` | The default must be right |

In `RegroupTest`, a log at its budget freed 1.9 times what it journalled, and now frees 0.13 times, mostly index files. That first figure is with files of runs reusable but no room past the budget.

On real files, a twentieth of the day ran with two topics of 64 MiB, once for each build. In seconds 120 to 240 a log node freed 209 MiB before and 5 after, and its folder's peak grew from 134 to 146 MiB.

## The result

e55d4a71a, which has other changes too, ran the same day three times on another machine of that kind. Its host was busier, so only the disk's figures compare well with those above. No answer was wrong.

| Tick | Cores that the host took | Discarded, MB/s | p99 in ms: half of a cut; all of it | Telegraf; Prometheus; vmagent; head-ends | M points per CPU-second |
| --- | --: | --: | --- | --- | --: |
| Before: 30 ms, the two runs with nothing in memory | 0.0 | 119 | 37 and 39; 47 | 60 to 62; 68; 70; 70 | 0.67, 0.72 |
| 30 ms | 0.5 | 6 | 25; 44 | 54; 67; 70; 64 | 0.60 |
| 30 ms | 2.2 | 6 | 29; 49 | 59; 74; 73; 76 | 0.66 |
| 24 ms, by `--coalesce 8ms` | 0.4 | 7 | 23; 35 | 44; 54; 54; 52 | 0.67 |

The discards are gone, and so is most of the stall that a whole cut shared. **The senders' p99 is not shown to be better, and the aim of 50 ms is missed.** In these runs the slowest cuts waited for their last parts, as when one node pauses or loses its core.

With a tick of 30 ms even a log in memory gave 52 to 55, since a write waits up to a tick and then 11 ms for its cut. So the aim needs a shorter tick as well. The default stays: one run cannot show what that costs in CPU.

An independent check ran two clusters with a topic budget of 3 MiB, in which log nodes lost power 8 times while dead files were being reused. The recorded history of 2.5M acknowledged points broke no rule.
