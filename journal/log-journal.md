# One journal for each log node, and what a byte costs there

All figures are the CPU seconds of three log nodes over 20 s of `skerry bench` (1M series, a move a
second, after 15 s of warm-up). They come from a 32-core machine that other work kept at a load of 25
to 95, so absolute values are inflated and only neighbours can be compared.

## One journal, or segment files for each topic

Files for each topic trim independently and need no shared budget. One journal needs one sync where
they need one for each topic. Both were built: commit `ce5cb47` gives each topic its own journal, and
its parent `2025cff` is the other side. They ran alternately, three times each, on 240 regions at 3M
shuffled points/s.

| Topics on a node | Layout | Log CPU, s | Syncs on one node in 35 s | p99 wait, ms |
| --: | --- | --- | --- | --- |
| 3 | one journal | 16.4, 18.6, 14.4 | 3,900 to 4,300 | 136, 93, 89 |
| 3 | per topic | 19.1, 22.6, 17.1 | 9,600 to 10,200 | 128, 83, 61 |
| 12 | one journal | 16.5, 15.8, 14.0 | 4,200 to 4,300 | 240, 84, 158 |
| 12 | per topic | 29.9, 30.5, 27.2 | 21,700 to 36,800 | 219, 190, 60 |

One journal costs the same for 3 topics as for 12, and the other layout costs 1.2 and 1.9 times as
much. Tidewire has about 12 on a node, so one journal stays. The tails were set by the busy machine,
though per topic had the lower p99 in five pairs of six: it does not wait 1.5 ms for other leaders'
entries. It also had only two threads to sync with, which may have cost it time but not CPU.

The price is that a quiet topic's regions are asked to flush when a busy topic fills the segments that
they share, and that damage in the open segment touches every topic on the node.

## Where the time goes

I expected copies and checksums to dominate. The first profile at 5M points/s had the log's own Java
code at 3%, and syncs, writes, sends, wake-ups and the JIT compiler at most of the rest. A cycle of
receive, send, sync and answer costs much the same whatever it carries. Each step below was run once,
not alternately, so the counts and profile shares are better evidence than the seconds.

| Step | Evidence | Log CPU, s |
| --- | --- | --: |
| Sync at once if the last one was 4 ms ago | 5,900 syncs: the first append of each gateway tick went alone | 16.5 |
| When busy, wait 1.5 ms for the rest of the burst | 3,300 syncs, one for each tick | 12.5 |
| Overwrite dead segments instead of growing new ones | In 10 s of samples, `pwrite` fell from 760 to 260 ms (against the first row, so with fewer calls too) | 11.4 |

With 600 regions and shuffled rows, indexing showed up at 8.1% of the samples: each record reached its
region's slots through four pointers, all cold. Noting slots in one array and sorting them out in bulk
took that to 1.6%.

## Tried or weighed, and left out

| Idea | Why not |
| --- | --- |
| Only the C1 compiler on log nodes | 24.0, 23.0, 22.5 s against 28.3, 25.3, 25.1 s, but the gap is about what C2 spent compiling in those first seconds. It would flatter a short benchmark and do nothing for a node that runs for weeks |
| Direct I/O | In a small C test it saved 15% over a reused file (116 against 136 µs for 256 KB). But a move reads a region's entries one by one, which is cheap only from the page cache |
| A longer sync interval | It adds up to an interval at the leader and another at the follower, against a p99 target of 25 ms. Lingering gets one sync a burst for 3 ms at most. Not built |
| Sending to the third replica less often | A node that leads one topic syncs each tick anyway, and the third replica is what hides another's pause. Not built |
| Compressing frames | By estimate, LZ4 costs about what it would save on three nodes, and replay would have to inflate whole frames. Not built |
