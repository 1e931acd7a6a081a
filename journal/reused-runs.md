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
| A tick of 24 ms | About 6 ms off every wait, for more CPU |

In `RegroupTest`, a log at its budget freed 1.9 times what it journalled, and now frees 0.13 times, mostly index files. That first figure is with files of runs reusable but no room past the budget.

On real files, a twentieth of the day ran with two topics of 64 MiB, once for each build. In seconds 120 to 240 a log node freed 209 MiB before and 5 after, and its folder's peak grew from 134 to 146 MiB.
