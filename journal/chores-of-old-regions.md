# Erasures and splits of an old region

## The problem

Erasing one meter rewrote every file of its region, and put a manifest after each: 846 MB and 1,754 manifests for five thin years. Every region would also
pass 16 GiB in its third year, and be split for that. A split rewrote all its files.

## Erasures

[Settled files](settling.md) are cut by key and list only their own keys. So a purge searches and rewrites them one by one. Up to 64 rewrites, or a merge heap's worth of bytes, share a manifest.
A month under 32 MiB is one file, so a small region is still rewritten whole. Smaller files would help erasures, and cost a read of one metric more GETs than day files did.

Settling had opened a gap in the purge of retention rules. That purge notes up to which time it has searched, and a settling can later cut long-due files from a recent one.
It now also notes the serial up to which files were settled.

## Splits

The rule of 16 GiB is gone. Cold files take no memory, and a move copies none.

| Option | Outcome |
| --- | --- |
| Children rewrite everything, as before | A hot region with years of history spends its first hour on that |
| They share for good | Not built. After five splits, 32 regions would each read past the others' series |
| **They share settled files until the third split** | Chosen. Recent files are still rewritten at once |

An ancestor's objects used to go all at once, and now go one by one. A purge could then no longer wait for an empty folder. It waits until every stored manifest
of the descendants is past the delete, and then for the files that none of them names. The simulator's random runs did not miss that first wait when it was taken out, since the purge's
later sweep finds the same files. `ErasureTest` stops the purge between the two.

## Measured

One region with two months of 15,000 meters, which touch three windows. One run each, on six cores.

| | MB written | Node's CPU, s | Manifests |
| --- | --: | --: | --: |
| Erase a meter, 0.6.0 | 307 | 12.4 | 63 |
| Now | 95 | 4.4 | 4 |
| Split, 0.6.0 | 302 | 15.4 | 135 |
| Now | 0 | 0.5 | 5 |

The erasure wrote one file for each window. By arithmetic, a year at the real shape costs 0.4 GB in place of 6.
