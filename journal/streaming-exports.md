# Streaming a series

## The problem

A read held one series whole: decoded on the storage node, coded again for the wire, and decoded once more on
the gateway. That capped an export at about 2.3M points a series. Worse, each of a scan's workers kept room
for its longest series, so two long series that each fitted broke the export together. Cutting exports to
one worker a node (1a75ff8) hid the second fault and left the first. A hot device in a benchmark passes the
cap in minutes, so long runs could not be read back.

The format makes streaming awkward. A series is one line, with all its values first and then all its
timestamps.

## Options

Only the last was built. The others each break a promise, so there was nothing to measure.

| Option | Why not |
| --- | --- |
| Several lines for a long series | The manual promises one, and checks treat a second as a doubled series |
| The gateway splits the time range into several reads | Each would see another snapshot |
| The gateway keeps the timestamps, packed, while it writes the values | About a byte a point at best, which is still no bound |
| The gateway spills them to disk | Gateways have no disk that matters, and it would be one more thing to fill |
| **The node reads a long series twice from its snapshot** | Decodes twice, and one line at a time must own the connection |

A series of up to 15,360 points, a page of values, is still read once and whole.

## Windows

Last-write-wins needs every write to a timestamp in hand at once. So a long series is read a window of time
at a time, and each window goes through the same code that resolves a short series.

Each source cuts the series into stretches of about 7,680 points with known time bounds. A window ends where
its first stretch ends, so stretches that do not overlap are read once, alone, in whatever order the files
were written. A window that proves too heavy is halved at its median and read again.

- **Files** listed every 256-point chunk of a metric before reading any, which also grew with the data. After
  eight chunks the rest of a series is now one entry.
- **Buffers** link rows only backwards, so each window would have walked from the newest row. One walk now
  notes where the chains stand every 7,680 rows.

The model test hung on the first version. A chunk's strings are decoded whole, so halving a window did not
make it lighter, and overlapping chunks of strings were read a point at a time with many tries for each. A
trimmed chunk now frees the text that it no longer refers to.

Two cases are right and slow. When 3M points arrive in random order, every stretch of the buffer overlaps
every window: 17.6 s, against 0.8 s after a flush. With 8,000 strings of 10 KB and a third overwritten, each
small window decodes whole chunks: 32.7 s, against 2.1 s. Sorting the buffer's row addresses once would cure
the first, with memory that grows with the series. We left both, until [chunks were limited](long-strings.md) in bytes.

## Turns

A chunk that stops inside a series must be followed by the one that continues it. The same small queue sees
to that twice: among a scan's workers, and among a read's scans. A sender that waits is given no more credit,
so it holds at most its window. A chunk ends as soon as a cut series does, to let the others in. A region
counts as half sent only when its chunk is passed on, so a waiting scan can still be retried.

Parked workers keep their memory. One export could have had 16 scans of 12 workers on one node, so it now gets
two scans a node, and a node's exports share as many extra workers as could run at once. With default memory,
32 exports of 100 long series each, all stalled for 5 s, finished with equal lengths.

## The time limit

A scan used to fail after 300 s. With turns, a scan may wait that long behind one line through no fault of its
own. It now fails after 300 s of sending nothing while the gateway holds none of its pages, and the gateway
alone judges the client. We first documented the slowest client as 64 KiB in 30 s. A test with real sockets cut
off one that read 64 KiB every 2 s, probably because the kernel wakes a writer only when much of a 4 MB send
buffer has drained. The manual now says 100 KiB/s, which we ran for 70 s.

The old limit equalled the default `--deletion-delay`, which had hidden something: a node deleted merged files
while its own scan still read them. A fault scenario with a delay of 2 s broke two of three exports that way,
visibly. A node now keeps a file while a snapshot of its own holds it (f996d37). It cannot know of snapshots on
other nodes, so an export that outlasts the delay after a move can still break.

## Evidence

- `LongExportTest` at full size: 25M points in one series beside 40 series of 2M, with 32 MiB for reads. It
  writes, flushes and moves every region while a line is half sent, and then kills the nodes under another.
- A bench run with 75% of its lines on one device read back 706M points, with ten series of about 53M.
- The simulator's readers and `ClusterReadTest`'s 300 fault seeds use the new stream, with parts of 64 points.

PromQL still holds a series whole, and keeps its limit.

## The rules in 0.9.0

These add to [the manual](../docs/querying.md).

An exported query may have 11 million steps. If it works on each series by itself, as `consumption(meter_kwh[step()]) * 0.3` does, it streams too, with no limit on its series.
Other results must fit in the [query's memory](../docs/querying.md#limits). So must JSON lines over 11,000 steps or over calendar steps of unequal length, so use CSV or Parquet for those.

An export that cannot go on breaks its connection, so it never looks complete, except to an HTTP/1.0 client that ignores the reset. Writes, merges, moves and splits do not disturb it.
A storage node that gets SIGTERM hands the rest of the regions that it has begun to the gateway. That must take under 30 s, and fit in a temporary file of four times `--query-memory`.
It can break if a storage node dies in the middle of a region, if query memory runs out, or if slow readers hold more than a write buffer of flushed data.
It also breaks if a file that it needs is deleted, by `delete --purge` or after its node has been out of touch with the region's leader for `--deletion-delay`.
