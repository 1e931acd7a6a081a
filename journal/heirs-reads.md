# What an heir fetches first, and a small cache with moves

## The problem

When a third of the storage nodes die, the store sets the wait. A rule of the fleet needs each lost region's manifest, table and newest file: three calls at least.
An heir also asked for each region's [stored results](results-that-outlive-a-move.md) as soon as it had the manifest, and panels fetched at the rank of rules. The files that rules read were fetched as spare work, behind both.

At full size, in the first 20 s of a zone's loss, results were 182 of the store's 657 GETs a second.

## The change

An heir asks for tables, then for the files of the last six minutes, then for results. Only then do panels fetch, which also lets them use those results. A store that gives no file for 3 s ends that order.

The order is kept on the loop. The [window of calls](one-window.md) has one too, but it doubles before the first slow answer, and so lets everything through to a queue in the store.

A read also waits 25 s, and not 15, for a leader that is replaying. Such a leader names itself in its refusal, which needs no new field.

## Measured

`tools/bench/tight-zone LAUNCHER 0.02` kills one of three nodes with 80 regions each. The builds ran side by side on busy cores, once for each column. Every answer was right.

| The store's calls a second | 30 | 30 | 15 |
| --- | --: | --: | --: |
| The least possible: 240 calls, s | 8 | 8 | 16 |
| The longest rule before, s | 11.6 | 11.7 | 26.4, and four failed |
| Now | 10.3 | 10.6 | 23.7, and none failed |
| The longest board before; now | 14.2; 14.3 | 14.1; 15.7 | 29.1; 30.8 |

The order and the patience were not timed apart. Boards pay for the order.

**That misses 10 s, and is within 1.5 times the limit.** Of the rest, about 1 s is manifests that were asked for twice: 106 to 119 GETs for 80 regions.
A later build (1c02ac17a), with other changes to the store's client, asked for 86. In one run at 30 calls a second its longest rule took 7.5 s, which meets the aim. A rule that is asked after the kill can wait less than all the calls take.
At full size, 3,840 regions need 11,500 calls, which is 18 s at that rate. Only fewer calls for each region would meet the aim there, as with one object for a manifest and its table, or else followers.

`tools/bench/store-trouble LAUNCHER many` has 6,000 regions on three nodes, where the cores set the wait. It now met its aims, with 13.4 s for the longest rule and no failure.
An hour earlier the old build took 29.8 s and failed a rule, but on fuller cores, so **that is no measure of the change.**

| Not built | Why not |
| --- | --- |
| Fetch only the pages that a rule reads | A request costs [as much as 1.6 MB](moves-and-the-store.md#the-roofline), and a file's pages take two rounds |
| Open first the regions that sites' rules wait for | Their longest wait was 4 s here. A rule of the fleet needs all regions |

## A quarter of the cache, with moves

`tools/bench/small-cache LAUNCHER MIB` gives three nodes an hour of files. In each minute it asks for 1,200 panels, 1,200 rules of sites and 30 of the fleet, and orders 76 moves among 48 regions. These are the second minutes of one run each.

| `--cache` | Requests | MB | The longest read, s |
| --- | --: | --: | --: |
| 160 MiB, as the sizing page asks | 441 | 49 | 0.11 |
| 40 MiB | 873 | 98 | 0.11 |
| 40 MiB, with 0.9.0 | 1,015 | 504 | 0.09 |

No read or move failed. So with [whole files only into idle room](bugs/whole_files_push_out_read_pages.md), a quarter of the cache doubles the fetches, and they are a fifth of the bytes that 0.9.0 took. `RecentFiles` now has the one rule for which files are worth fetching unasked. The files here are smaller than the day's, and its 75 minutes were not run again.
