# A small query in a storm of large ones

The pacing of like queries is superseded by [the admission of reads](overload.md), and short scans now run at nice 10 too.

## Problem

[Long scans queued](query-admission.md), but each first ran for 512K points in a lane of 16 threads to prove that it was long. When 300 sums over 1M series
arrived together, a one-device read waited 2.2 s behind their trials. Of 700, 296 were refused. Work on keys that a regular expression turned
away was not counted at all, so such a scan stayed short however long it ran.

## Design

A scan now starts as a *glance* of 16K points. Keys are counted before they are read, so a fleet-wide scan passes that at its first file, for next to nothing.
Its keys so far, times its regions, then say whether it is likely to be long. Points are left out of that guess, since a month of one device lies in a single region.

| Option | Verdict |
| --- | --- |
| Only narrow the short lane | A small read then waits for 300 trials on fewer threads |
| Send a likely long scan straight to the long queue | A wrong guess puts a short query behind minutes of work. So it gets its trial, one at a time, in the long lane |
| Keep a waiting scan's state, and order the lane by estimate | 300 scans would hold snapshots and memory |
| **Three queues of one kind: short, trial and long** | Chosen (7a1fabe). The others were not built |

A gateway heard that a query was queued only at its next poll, so a burst took all 512 places before any could be refused. Nodes now say so at once, and a queued
scan is polled once a second and not four times, which pays for a limit of 1,024.

## Giving way

Long scans and merges call `setpriority` on their own threads. The JVM's own priorities need a flag that prints a warning on each start without root.
One run each, of 100 and then 200 sums, with all nodes on four cores of a busy machine:

| Nice | Write p99 | Read p99 | Time for the 200 |
| --: | --: | --: | --: |
| 0 | 186, 45 ms | 253, 156 ms | 23 s |
| 10 | 31, 21 ms | 114, 50 ms | 20 s |
| 19 | 32, 31 ms | 87, 75 ms | 30 s |

19 gained nothing over 10. It also has a risk that we did not measure: a collection waits for every thread to stop, and a thread with a seventieth of a share
is slow to do so on a full machine. So it is 10.

## Result

`tools/bench/neighbours CHECKOUT fleet`, one run each.

| | 0.4.0 | 7c9dbcd |
| --- | --- | --- |
| 300 sums: the longest read, and write | 2,206 and 310 ms | 430 and 120 ms |
| Then 700: the same | 2,341 and 296 ms | 62 and 44 ms |
| Of the 700, finished | 404 | 700 |

The reads' p99 was 210 ms in the first storm and 29 ms in the second, which is larger. We take the difference to be code that had never run, and 300 threads starting, but did not trace it.

Our first reader sent its next request only after an answer, so a stall of 2 s was one sample in a thousand, and 0.4.0's p99 came out at 53 ms. The
benchmark now also counts the requests that were due during a stall.

## The start of a storm

The threads' run and wait times in the first 1.2 s of a storm showed where the first storm's stall came from. Nothing was slow by itself: each query costs about 7 ms of cold code
in threads, pins and glances before it can be queued, and a small read waited behind all 300. The storage nodes also had 128 query threads each, since a
pool of fixed size starts a thread for every job until it is full.

| Option | Verdict |
| --- | --- |
| Virtual threads | No starts, but a few long evaluations would hold all carriers. Not built |
| One queue of starts, in either order | The small read still waits for much of the burst. Not built |
| Let texts that were quick before go first | A read of one device has a new text each time. Not built |
| **A line for each shape of query, paced once 16 run** | Chosen (a55a3ae0), with pools that reuse idle threads (4dd1ea9a) |

In one run each on four cores, the two together cut the longest read of the first 3 s from 391 to 115 ms, and the longest write from 120 to 72. They were not measured apart.
A storm of queries that all differ in shape is not paced.
