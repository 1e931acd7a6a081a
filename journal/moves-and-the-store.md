# What a move costs the object store

## The problem

In [the national day's second run](national-day.md#the-second-run) 21,569 rules failed. A region's new leader has none of its files, and its readers fetched them in ranges of about 100 KB: some for each site, field and file.
With ten moves a second that made 500 GETs a second by minute 7, and it grew with every flush. The first failover took the store to its limit of about 1,000, where it stayed.

Slow uploads made it worse. A merge sizes its files by [what the link carries in a second](floods-and-new-leaders.md), so one node's merges wrote 914 files of 1 MB, and each cost its next reader more GETs.
That rule is unchanged, since it now acts only for the seconds of an overload.

## The roofline

Four clients with twelve connections each read from the same three MinIO machines, for 5 s at each size.

| A GET of | 32 KiB | 128 KiB | 1.4 MiB | 4 MiB |
| --- | --: | --: | --: | --: |
| GETs a second | 743 | 771 | 370 | 217 |
| MB/s | 24 | 101 | 531 | 912 |

So a request costs as much as 1.6 MB. A flushed file has 1.4 MB and a merged one about 7, and rules and boards read most fields of both within 30 s. Fetching one whole costs as much as two ranges, or seven.

## Options

| Option | Verdict |
| --- | --- |
| A larger store, or fewer moves | That changes the test. On S3 each request is paid for, too |
| The old leader sends its cached copies | No GET for a move, but no help for a failover. Bulk data would share the loops and connections of writes. Not built |
| Every file comes whole | One meter's day would fetch its whole region's day, which is 1 GB here |
| **A provisional file with points of the last hour comes whole, up to 16 MiB** | Chosen. It comes in pieces of 4 MiB. The first version (31498853) stopped at 4 MiB and had no limit of age |
| **A move's target fetches the last five minutes' files before it claims** | Chosen. It saves no request, but one site's rule in fifty is the first after a move, so a cold start would set their p99 |
| **A failover's heir does the same, once it has the manifest and the table** | Chosen later (5d09f9e9). We had thought that rules would ask at once anyway, but they first wait 4 s for the replay |

Scans that want the same file share its fetch. Otherwise a board's nine panels would take nine of a node's places for one request. A node has about 16 MiB of whole files on their way,
so after a failover the queue is on the node, where rules get 15 turns in 16, and not in the store. A dashboard's files count double. Work that is done stays in the cache even if its reader has given up, so an overload ends.

The target waited a second at most, and not at all for a store in trouble. [That failed rules in an outage](national-day.md#a-move-took-a-region-from-its-files), so it now waits or declines.
A cache that cannot be written, or is under 16 times the file, gets ranges as before: each page would otherwise fetch the whole file again.

## On one machine

A fiftieth of the national day ran on six storage nodes with 20 regions, so each region had its full load. These are five nodes' counts for seconds 300 to 500, from one run of each build.

| | Before | 31498853 |
| --- | --: | --: |
| Moves | 40 | 41 |
| GETs for each; those of files | 49; 46 | 5.0; 2.2 |
| MB of files for each | 3.6 | 3.3 |

The bytes did not grow, because ranges had overlapped. With six nodes a region often returns to one that has its older files, so both columns are lower than at full size.
The cost falls on a lone cold read of one series, which now fetches megabytes for each young file where it fetched 100 KB.

## The rules in 0.9.0

These add to [the manual](../docs/storage.md).

If the target dies just as its claim lands, the old leader claims the region back after 0.9 s.

The target first fetches up to 128 MiB of files with points of the last six minutes, so that rules need no store there.
A target that has not caught up after 6 s claims anyway, one region at a time, and reads wait for the rest. If it has no room, or cannot reach the store or the log, the move fails and the region stays.

The shortest replays go first, and all go before those of moves.
