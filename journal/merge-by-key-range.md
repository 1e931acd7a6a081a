# A merge writes a file for each range of keys

## The problem

A merge held its inputs, their keys and its output in memory, at about 250 bytes a key for each input. Past about
300,000 keys no two files fitted in 171 MiB. Such a region kept its small files, although they are the ones that gain
most: with a point or two a series, a file is nearly all keys and headers. One region of 1M keys held 300M points in
96 files and 1.33 GB, and one read-back of them took 219 s on a busy machine.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Stream the keys, and keep one output in memory | It moves the limit and does not remove it. Eight points for each of 1M keys' ten series are already about twice the largest file |
| Stream one large output, as an upload in parts | Postings, time runs and the index still grow with the keys. Uploads that a crash leaves open need cleaning up in S3 |
| **Several outputs, one for each range of keys** | Chosen. Reads need no change, since they already merge any files |

## What it took

- Keys are merged in sorted order straight into their stored form, so a range needs no hash table of keys.
- A range ends by an estimate that each range corrects for the next. Short series shrink several times over, so
  the inputs' size would give many small files.
- One hot key can outgrow any range. So a file also ends when it is full, even in the middle of a series.
- A decoded index is about 6 MB for 10M series, which would have been the next limit. So an input is open only
  while the ranges are among its keys.
- The planner must see one merge's files as one, or it would merge them again for ever. The manifest, now version 2,
  numbers them.
- A merge may pass one file's size only if its series are short. For long ones, eight full files in would be eight out.

The model test found one bug. A file that was cut within its range lists keys whose chunks are all in its
neighbour. When that neighbour expired, a later merge kept those keys, and their labels were still listed.
With a retention, a merge now always looks for the keys that have chunks.

## Figures

Before (`0d4ed46`) and after (`98f5804`) in turn, three runs each, on four cores of a busy shared machine. The later
commit has other changes too, to the buffer and to exports.

One region of 1M keys and 300M points, on real processes with the default heap and buffer:

| | Before | After |
| --- | --- | --- |
| Files at rest | 96, 99, 96 | 16, 22, 17 |
| MB at rest | 1,328, 1,329, 1,330 | 350, 542, 393 |
| M points per CPU-second, whole cluster | 2.41, 2.18, 2.19 | 2.42, 2.83, 1.96 |
| M points/s while writing | 8.1, 4.6, 7.7 | 6.6, 5.2, 6.9 |
| Storage node's peak, MiB resident | 1,690–1,691 | 1,710–1,717 |

Every point was read back in the later three. One run with 3M keys in one region, shuffled, with late data and two
moves, took 500M points as 237 files and ended with 27 files of 583 MB, also with every point checked. Merging was
two minutes behind by the last write. No run was long enough to show the count level under a retention.

With `bench/buffers-and-files`, compaction in CPU ns for each point written:

| Series | | Before | After |
| --- | --- | --- | --- |
| 10M, in 8 regions | ns | 10.6, 9.4, 11.1 | 8.0, 11.8, 9.3 |
| | Files, and bytes a point | 73, 3.08 | 23, 1.24 |
| 200k, in 4 regions | ns | 21.7, 25.0, 23.4 | 27.5, 29.8, 33.4 |
| | Files, and bytes a point | 50, 0.644 | 26, 0.625 |
| | Write amplification | 2.02 | 2.21 |

So long series cost about 7 ns a point more. They are merged further than the old estimate allowed, which would explain
over half of that. The probes of the [dense coding](dense-coding.md) and reading by pages were not timed apart. In that
run a fleet-wide read of the last five minutes also went from 11–18 ms to 23–25, and I did not find out why. It did not
slow in the default run.

## A region with a million keys

One region with 1M keys of ten fields takes 300M points as 147 flushed files. At rest they are 16 to 22
files of 350 to 542 MB, over three runs with every point read back. The storage node peaks at 1.7 GiB
resident.

    UP_OPTIONS='--storage 1 --regions 1 --controllers 1 --cache 1GiB --topic-budget 512MiB' \
      tools/bench/file-counts --series 10M --points 300M --even

A region has one merge at a time, on one thread. At these runs' 5 to 7M points/s into one region, merging
falls behind, and catches up within a minute of the last write.
