# Reads from the page cache

## The problem

Since [a hung disk stopped all writes](bugs/hung_cache_disk_stops_writes.md), every read of the disk cache has run on another thread, so that its caller can give up. Nobody had measured that.
In [the national day's seventh run](national-day.md#the-seventh-run) each storage node made 4,000 such reads a second, mostly of one page of 16 KiB. The disk's threads took 2.8 of the cluster's 33 cores, and their callers 1.5 more.
The disks themselves were idle, since the kernel had every page in memory. A scan also keeps its place while it waits, so an overloaded node used only half of its cores.

## Options

| Option | Verdict |
| --- | --- |
| A larger cache on the heap | It would hold what the kernel holds already, and resident memory is over its aim |
| Map the files | A fault on a hung disk stops the thread in Java code, and then every collection |
| Read on the caller's thread, and let a watchdog replace it | A flush or a scan cannot be taken up by another thread |
| Keep files open | It spares a third of the disk threads' time, but no wake-up. A purged file would stay on the disk while it is open |
| **Calls that fail where they would wait, and the thread only after that** | Chosen |

The caller opens the file with `RESOLVE_CACHED`, asks `cachestat` whether the pages are in memory, and reads them with `RWF_NOWAIT`. The middle call is needed because a read that misses may still wait to start its read-ahead.
That takes Linux 6.5 and ext4, XFS or Btrfs. Elsewhere, as on a container's overlay, every read goes to the threads as before. Only ext4 was tried.

Two narrow ways to hang remain: a page that was read ahead from the disk can start further read-ahead, and closing a file that was deleted meanwhile frees its blocks. No such read begins once any call is overdue.

## Measured

One thread read 17 KB at random from 300 files, in four alternate rounds on a busy machine.

| µs a read | Time | CPU |
| --- | --- | --- |
| By the disk's threads | 145, 130, 130, 113 | 141, 103, 100, 88 |
| From the page cache | 17, 15, 11, 10 | 32, 18, 12, 10 |

In the [next national run](national-day.md#the-eighth-run) the disk's threads took 0.5 cores in place of 2.8.
