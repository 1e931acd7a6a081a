# Packing rows on the parsing threads

Since 0.9.0 [leaders give the numbers](one-numbering.md), and shuffled rows [stay in their order](cost-of-a-sample.md).

## The problem

A gateway's one loop sorted, numbered and packed every row, at the tick. That took 0.21 µs a row, so a gateway could not pass 4.8M rows a second, however many cores it had.
At the full shape the loop worked for 15 ms of each tick, mostly before any frame left.

**The floor.** A row of remote write needs two look-ups in its region's table, for its key and its schema, and about 12 bytes in a frame. The tables are far larger than the caches. So a row costs three
cache misses, at 10 to 25 ns each if they overlap. None of that needs the loop. The loop must only merge the requests' rows by region.

## Options

| Option | Verdict |
| --- | --- |
| Several loops, each with its own requests | To the cluster they are more gateways: more frames, smaller parts, and every key numbered by each |
| Several loops, each with some regions | Each request needs all of them to agree before any sends |
| Other threads pack the frames at the tick | It divides the wait, but a row is still read by a core that has never seen it |
| Parsing threads give numbers, under a lock | Numbers must reach a leader in order and with no gap, but a request may be passed over or refused |
| **Parsing threads only look numbers up, and the loop gives them** | Built (b95d7897). The others were not |

## How it works

A `Packer` groups a request's rows by region, looks their texts up, and writes each *run* of known rows as a frame will have it. Only the first row's step of time is left open. The loop admits,
sorts and copies runs. It reads a row only if a text has no number yet.

The packer decides nothing, and the loop checks all that it read:

| It read | The loop's check |
| --- | --- |
| A copy of the tree of splits, and whether unlabelled rows spread | If either has changed by the admission, the request is packed again |
| Numbers, after noting the last cut that was sent | If the region's numbering began with a later cut, the run is numbered again |

The tables need no lock. A slot's words are written once, so a reader can only miss a key that has just come, and the loop then finds it.
The planted bug `numbers-outlive-numbering` drops the second check, and is caught within ten seeds.

**Every part is now numbered.** Wide lines used to go with their keys, as did every resend. A resend now defines all its numbers, which 0.6.0's nodes also read. So a gateway has one writer of parts where it had two.

## Result

Remote write. Each figure is one run, on a machine with other work.

| The gateway's loop | Before | After |
| --- | --: | --: |
| 24 regions, flat out: ns a row | 210 | About 25 |
| 26 nodes and 2,040 regions, at 0.5M/s: cores | 0.24¹ | 0.07 |
| The full shape, at 3M/s: cores of three gateways | 1.1 | 0.87 |
| The same: ms from a tick's start until its frames are packed | 10.6² | 4.9 |

¹ From [an earlier slice](gateway-numbers.md) with three gateways. This one had one.

² Timed in [a prototype](granted-append.md) that packed as 0.6.0 does.

So with few regions the loop would now cap a gateway at 40M rows a second. **With 12,000 regions the gain is far smaller.** A request of 2,000 shuffled rows then has about a run for each row, and each
run is a cache miss, since another core wrote it. A third of the loop is also the kernel's, for 150 sends a tick.

The work has moved, and has not gone: on Tidewire's day the packers take 0.34 cores.

In a benchmark of these classes alone, with 12,000 regions, 1M keys and ticks of 40,000 rows:

| ns a row | Packer | Sorting | Writing parts | The same, fetching ahead |
| --- | --: | --: | --: | --: |
| No new keys | 130 | 13 | 121 | 83 |
| One row in twenty has a new key | 118 | 13 | 162 | 108 |
| 24 regions, 300,000 keys | 101 | 2 | 5 | 5 |

## Wrong guesses

- **That reading each request's runs in order would warm them.** A tick's 1.6 MB does not fit a core's cache, and copying still took 75 ns a run. The `Prefetcher` now fetches 512 runs at a time, just ahead.
- **That new keys are too rare to fetch ahead for.** Each is a chain of six misses, so one in twenty added a third.

## Not built

| Idea | Worth, by estimate | Why not |
| --- | --- | --- |
| Copying runs to their parts in the order of arrival | 1.4 ms a tick at the full shape | A second way to write a part |
| Admitting and merging requests between ticks | 4 ms | A cut would be open across moves and splits |
| Schemas' numbers in a flat array by region | 0.1 cores | It needs a fallback for the thousands of names that monitoring has |
