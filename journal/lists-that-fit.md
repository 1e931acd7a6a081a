# Lists that fit, and ranges read from the newest write back

## The problem

On the national day's separate machines, scans took 27 of 43 cores, and rules of the fleet waited 30 s. Ten of those cores matched files' keys to their regions' tables, again and again.
A [wide scan](buffer-in-columns.md#the-wide-scan) keeps a list of 29 bytes a series for each file and metric. There a rule's five minutes lie in five files, so by arithmetic a node needed 700 MB of lists. Its cache has 256, and pages shared that.
Rules go round all regions, so a cache that is too small has no hits at all. No slice had shown it: their nodes had few regions and a whole cache.

The other aim was half of the CPU of Tidewire's reads. **That is missed.**

## What older files are needed for

A read of latest values asks an older file only about the series that have no later point. Those have ended or are late, which is about one in twenty.

So a file now keeps an *outline* of each metric, which is a bit for each key, and a *remnant* of its list with the series that readers still asked about. A read compares the outline with the keys that it has closed.
If the remnant has all that are open, it serves. Otherwise the whole list does, and is made again if it has gone. Both are facts about one file, so no write can make them stale.

A graph of latest values had listed every file of its lookback. Now it reads the newest sources first, and puts off the series that have no number just before its first step. Only those are open for the older files.

| Other ways, none of them built | Why not |
| --- | --- |
| A larger cache | It moves the cliff |
| Lists without what the next newer file supersedes | They hold only for some instants and some sets of sources, which needs a proof |
| The table's numbers stored in the file | It would spare what a move still costs. It changes the format, and merges would have to carry it |
| State for each region and query, with its keys' places and groups | By the profile, a further eighth of a fleet's read on 150 nodes. It needs a budget and must follow new keys |
| Small scans on the loop | They take locks that threads of low priority hold, and may read the disk |

The cache now has two rings. Pages give way first, down to an eighth, and the other ring turns a quarter as fast, so that unused lists leave too. A reader of many chunks gets its missing pages in runs of 448 KiB, since each read of the disk cache wakes a thread.

## Measured

`tools/bench/region-cost`, in nanoseconds for a series of the fleet, with what moves and flushes cost it. Builds ran side by side on a busy machine, once for each row, and gave the same digest. Two runs of one build differed by 1 to 2%.
Its national shape now flushes every 75 s, and has its regions' share of a node's cache.

| Change | Shape | Latest values | Ranges | A site's read, µs |
| --- | --- | --- | --- | --- |
| Floats from the newest write back, and less set-up for a region (95abf232) | 150 nodes | 320; 251 | 1,359; 884 | 127; 115 |
| | Twelve | 243; 232 | 1,044; 842 | 189; 202 |
| That and the remnants (57f41936) | National | **3,232; 158** | **3,675; 736** | 1,238; 891 |
| | Twelve | 247; 227 | 1,069; 836 | 215; 246 |
| From there, ranges to their groups in runs, and keys by their hashes (7d044c6b) | Twelve | 226; 186 | 830; 742 | 242; 233 |

Each cell has before and after. The parts of one commit were not timed apart. The old national run was paused for some minutes, which its CPU clock leaves out.
**A site's read on twelve nodes is 8 to 14% dearer.** It takes the ordinary scan if a whole list has gone, and lists that a move has just made are the first to go.

At full size, one profiled run each of d01d0d58 and a9aa246d, which has the first two changes. The host took 2.5 cores in the later runs, and 0.6 and 1.6 in the earlier.

| | 150 nodes | Twelve |
| --- | --- | --- |
| Storage nodes' cores for reads, without loading rows | 3.7; 2.9 | 2.5; 2.3 |
| A board of the fleet, the slowest in ms | 2,705; 1,310 | 743; 815 |
| Any other board, p99 | 1,384; 543 | 186; 191 |
| A rule of the fleet, the slowest | 1,479; 1,224 | 302; 358 |

Slices of 0.04 ran beside d01d0d58 with all changes (d57abdb5), two seeds for each shape. The machine had a load of over 200, so their waits say little. No answer was wrong.

| Millicores for reads, before; after | Seed 11 | Seed 12 |
| --- | --- | --- |
| Two nodes with regions of the twelve-node shape | 113; 94 | 92; 76 |
| Six nodes of the 150 | 174; 92 | 124; 108 |

The earlier hour loaded slowly, so all but the last were profiled in the day's first minute or so. A slice of the 150 has too many small scans, since every read of a device finds it on one of its six nodes.

`skerry_storage_wide_scans_total` now says why a read gets no wide scan. With seed 12, 1% of region reads fell back on six nodes and 11% on two. All were reads of a few keys that found a file without its list.
With seed 11, counted just after the earlier hour was flushed, another 11 to 19% found a region with no buffer, and so no table. A region that takes no writes stays on the ordinary scan.

## The other changes

- **A range is gathered in one pass.** It had sorted the tail into a block, searched for a floor, copied to a column, checked its order and converted it. Now each source writes floats from its newest row back, and stops at the floor. Anything but finite numbers takes the old way, for that series alone.
- **A file's keys are found by their hashes** if the file names the table as one that has them all. Texts are compared only where hashes collide.
- **A scan of 32 regions has the long lane from its start.** On 150 nodes a read of the fleet had counted as short. So it held the places that a zone's panels wait for, its waits narrowed the gateways' window, and it was cut into slices of 1 and 4 ms.
- **A move hands its cached results to the target.** A board is mostly younger than its region's last checkpoint, so [the store](results-that-outlive-a-move.md) did not have it. Cold panels were about a seventh of reads' CPU on twelve nodes, in the day's second minute.
- **A read of a region that only logs** fails once the store has been silent for 15 s, and after 3 s from then on. The 3 s outlast the pause between two loads.

## What stands in the way

The profile is flat, and no leaf has over 3%. Of the 2.9 cores on 150 nodes:

| | Cores | Why it stays |
| --- | --: | --- |
| The loop: opening, pinning and answering | 0.6 | A few thousand scans a second, each on cold code. A zone asks 60 nodes, and a new key has each gateway ask its node again |
| Decoding tasks, and changing threads | 0.45 | The same |
| Lists, label indexes and last values of new files and moved regions | 0.4 | Each move makes them again |
| The result cache | 0.2 | An entry for each region, so that regions can move |
| Points, keys and groups | 1.2 | About a hundred cache misses a region, in a chain |

The aim of 120 ns a series is missed too. A range costs 740, of which a fifth is decoding whole chunks for their last minute.

## Wrong guesses

- That a remnant should shrink whenever a reader needs a quarter of it. A graph needs more than a rule does, so the two listed each file in turns. A small remnant now stays.
- That pages need only give way. Lists of files that no rule reads any more then kept seven eighths of the cache.

## Checks

`RecentReadsTest` compares floats with points and both with a model, a quarter of the time with a cache that holds almost nothing. `FleetReadsTest` and the twins of `Panels` take the new paths in the simulator.
Of six planted bugs it caught four at once. A read of few keys from a remnant that lacks some, and a string at a graph's floor, each got a scripted case, which was not run against its bug.
A group of no labels now has a memo however few the keys are. That uncovered a crash where a lone source could not number its keys (152cbf6f), which the system tests caught.
