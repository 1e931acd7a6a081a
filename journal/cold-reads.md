# Cold reads behind a slow store

How a file is fetched is superseded by [a year of meters](long-scans.md#cold-files).

## Problem

After a restart, one device's 90 days were fetched file after file, 1 MiB for each page, by a thread that held
one of the node's few places for scans. The data here is 10,000 meters of ten fields every 15 minutes, in 24 regions on MinIO, behind
a proxy that delays each request by 30 to 100 ms.

| One field of one meter, 8,633 points | Time | Requests | Fetched | Load average |
| --- | --: | --: | --: | --- |
| 0.3.0 | 9.2 s, 14.0 s | 321 | 200 MB | Not noted, and over 100 |
| Single pages, all files side by side (bfc5b37) | 0.99 s, 4.6 s | 649 | 4.2 MB | 18, and over 100 |
| The same after a restart that keeps the disk cache | 0.33 s | 0 | 0 | Over 100 |

The two changes were not timed apart. The price of single pages is the next reader: another meter took 28 more requests
and 0.35 s, where 0.3.0 had by then fetched everything.

## Design

A short scan that misses the cache is abandoned. One job for each of its files then runs the same selection and drops the result,
and the scan starts again on warm caches. So the jobs need no second account of which pages a scan reads, and a warm scan pays nothing.
A long scan cannot afford to start again: it starts the jobs, and gives up its place while it waits.

A file's reads still follow one another: index, keys, headers, times. First keys of pages in the index would save steps in files with
many keys, and were not built. Every region is asked unless the cluster is partitioned by the label.

The disk cache names each file by object, offset and length, and needs no journal: checksums in the manifest and the index already
reject a torn or stale copy. Since it now outlives a restart, a sweep drops the files that none of the node's regions lists.
Otherwise deleted points would stay on a former leader.

## On loopback, before these changes

testing/system-tests/query-latency --cold

The same data in a MinIO on loopback, read by storage nodes just restarted on empty disks. Milliseconds,
from one run on a quiet 32-core AMD EPYC. A remote store adds its own latency to each fetch.

| Query | First | Another of its kind | The first again |
| --- | --: | --: | --: |
| One substation, one field, a day | 103 | 12 | 9 |
| A zone's `max by (site)`, a day | 138 | 24 | 8 |
| `sum` of 200,000 series, instant | 231 | 57 | 56 |
| The same over a day | 321 | 131 | 119 |
