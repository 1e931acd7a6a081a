# A write buffer in columns, and scans by key numbers

## The problem

On [the true day](a-true-day.md), scans took 43% of twelve storage nodes' CPU. Points from buffers were 12% of it all, and choosing and matching up keys 10%.
A point in a buffer was a cache miss, since [rows lay in order of arrival](write-buffer.md). And each buffer and file selected its own keys, for every read of every region.

The aims were 120 ns a series of the national fleet, a fifth of its CPU, and half of the CPU of Tidewire's reads. **The first two are missed,** at 220 ns and 0.3. Scans of a slice of Tidewire's day take 0.53.

## The roofline

On the busy machine of these runs, a miss that waits for the last took 250 ns, one that overlaps 11, and a line read in order 5.5. A latest value needs about four rows' heads, its own value and two label numbers: four or five lines, so 30 to 50 ns.
A bare loop over an array of latest values takes 5. Only state that is kept from read to read can come near that.

## Two designs, both built

| | Commit | What it is |
| --- | --- | --- |
| Recent columns | 10af34fb, removed by f840a133 | A wide read seeds a column for its metric, with each series' last two minutes. Later reads and each flush add the buffer's new rows to it. It answers only if it stands at the reader's snapshot |
| **A buffer in columns** | 69698eb9 | The buffer itself keeps rows by schema, and packs them into sorted columns. A wide scan reads those and the files by the table's numbers, and keeps nothing that a write could make stale |

`tools/bench/region-cost` writes, moves, flushes and reads some regions of each shape at the day's rates, on one thread. All builds gave the same digest of all answers.
These are nanoseconds for a series of the fleet, with upkeep and with what a move costs. The builds ran side by side on a machine with a load of 90 to 250, so compare only within a row.

| Shape | Rows | Recent columns | Columns, ordinary scan | Columns, wide scan |
| --- | --: | --: | --: | --: |
| National | 513 | 125 | 449 | |
| The same, later | 547 | 133 | | 215 |
| Twelve nodes | 907 | 812 | 756 | |
| The same, later | 945 | | | 556 |
| 150 nodes | 803 | 473 | 837 | |

The last column is before the changes [below](#later-changes). With them, old and new shared one core: loading, replays, flushes and all reads together took 2.9 cores before and 1.76 after on twelve nodes, and 3.4 and 1.9 on 150.

**Recent columns are better on the national day, by about 1.5 times.** They lost all the same:

- Tidewire's rules now read nine of a substation's ten fields, each about once for every few points. So upkeep ate the gain on twelve nodes, and a site's reads had none.
- They are a second copy of the newest points, and need a budget, a wipe for purges, a rule for when they pay, and a proof that they are never stale. The prototype had none of those, and one HA pair turned it off.
- They delete nothing. The buffer in columns replaced the chains and their walks.

They could still be laid over the new buffer, for a fleet that is read far more often than it is written.

## The buffer

A *group* is up to 2,048 streams of one schema. A new row goes to the end of its group's *tail*. At about eight rows a stream, the tail is sorted by stream and packed into a *block*, with each column in the fewest whole bytes.
Every row keeps its order in the buffer. That decides between two writes, and a snapshot is just a count of rows: it reads the newest blocks and tail, and passes over the later rows.

| | Rows | Columns |
| --- | --: | --: |
| Bytes a point: Tidewire; national | 12.8; 13.7 | 8.0; 10.4 |
| Loading a row, ns: twelve nodes; 150 | 120; 203 | 157; 258 |
| Replaying a row | 88 | 119 |
| Flushing a point, side by side in four runs | 62, 63, 94, 98 | 51, 66, 81, 90 |

**Loading is dearer by a third,** or 0.15 cores at either size, and one noisy run showed 60%. Packing is a fifth of it. A flush gains little, since a quarter of it is coding and a fifth is keys.
A schema takes about 200 bytes more, which shows where each has only a row or two: 50,000 such schemas took 20 MiB against 12.
And one float of full precision widens its block's column to eight bytes. An independent test's small integers, with 2% of such floats among them, took 84 MiB against 25. [Patches](after-the-commit.md#what-was-changed) later mended that.

Blocks do not use the file's coding. A chunk of eight points would be mostly header, so a flush would have had to decode and code them again.

## The wide scan

Each source lists a metric's series by the table's numbers, and a key is tested once. For a file that list is made once and cached with its pages, at 29 bytes a series. It has each series' last time, and its last value once that has been read.
So the cache bounds it, a purge frees it with the file, and it cannot grow stale. Latest values go to the aggregation in blocks.

It serves PromQL's reads of one metric over at most 30 minutes and sixteen sources. Anything unusual takes the ordinary scan: a delete that is not yet merged away, a key that the table lacks, a string on top, or two streams of one series in a range.
Series with marks, such as pairs and revisions, are read apart, by an ordinary scan that their shared labels narrow.
With one replica's device in each national region, a series of the fleet took 606 ns before. It took 345 when only files were narrowed, and 247 in a later run with buffers narrowed too, against 160 to 210 with no mark. So neighbours still pay about 50 ns.

## Later changes

Old and new shared one core. f9c5a09f went in as one change, and its parts were not timed apart.

| | Before | After |
| --- | --- | --- |
| A site's read in µs: twelve nodes; national; 150 | 222; 185; 142 | 191; 166; 112 |
| A series of the fleet in ns | 385; 163; 431 | 355; 157; 404 |

A read of a few keys now takes the wide scan too, but only if the files' lists are there already. A group's labels come from the table's columns, and no key is spelled out. A matcher that accepts every value of its label costs no look at any key.

## On real processes

A 24th of Tidewire's day ran on two storage nodes with 40 regions and moves, beside 0.8.0 on cores of its own. It is one run, from second 240, and the new build was untrained. It also has this release's other work on scans. No answer was wrong.

| Millicores | 0.8.0 | Now |
| --- | --: | --: |
| Scans, without the rows that they load | 158 | 83 |
| Of all scans, the long lane | 112 | 56 |
| Loading rows | 20 | 34 |
| Flushes | 20 | 15 |
| A board of the fleet, median in ms | 804 | 381 |

A hundredth of the national day ran on two storage nodes with ten regions and moves, once each and in turn, from second 120. By arithmetic its reads of the fleet cover 384,000 series a second. No answer was wrong.
Three runs of both at once are left out: other work took the cores, and neither build kept up.

| | 0.8.0 | With at most six sources | f96f53c6, with sixteen |
| --- | --: | --: | --: |
| The long lane, millicores; ns a series | 282; 730 | 168; 440 | 84; 220 |
| All scans; all of the storage nodes | 468; 685 | 352; 598 | 244; 471 |
| A board of the fleet, median and longest, ms | 191; 615 | 234; 2,046 | 97; 251 |

The middle run shared its cores for a while. Its profile showed the fault all the same: the earlier hour lay in up to seven files, so many reads took the ordinary scan. The benchmark on one thread never has so many.

## What failed

| Try | Result |
| --- | --- |
| Four rows a stream in place of eight | Reads were the same, and a flush took 57 ns against 46 |
| Touching each row's tail before adding to it | 257 ns a row against 258 |
| Tails of up to 256 KiB for any rows | Four of `FloodTest`'s 16 cases failed, since regions of text held too much spare room to move. A tail now has room only for what its rows would take as numbers |
| A new tail for every block | It made 45 bytes of garbage a row. One that no reader has seen is now used again, as in a replay |

## Wrong guesses

- That columns in the buffer would be most of the gain. By themselves they gave 12 to 17%, and nothing on 150 nodes. Selecting and matching up keys was the larger part.
- That a flush would cost half. It gathers a series from about eight blocks, and those are still cache misses.

## What is left

The profile is flat. Of a national latest value, a third is the tail, a sixth is finding a file's keys in the table after a flush or a move, and a fifth is grouping. A range costs four or five times as much, and a fifth of that is decoding whole chunks for their last minute.
Merges and the indexing of files were not touched.

## Checks

`RecentReadsTest` holds new and old snapshots against a model. `FleetReadsTest` asks the simulator each query with and without wide scans, through late points, corrections, pairs, revisions, deletes, moves, splits and crashes. The twins of `Panels` do the same under all of the simulator's faults.

| Planted bug | Cases of `RecentReadsTest` that failed | Of `FleetReadsTest`'s 4 |
| --- | --: | --: |
| A file remembers an earlier instant's value as a series' last | 17 | 1 |
| Latest values lack a tail's newest row | 24 | 4 |
| No older source is asked about a series that a newer one has | 24 | 3 |
| A block shows rows from after the snapshot | 24 | 0 |
| A marked series' plain key stays in the wide scan | 1 | 2 |
| A file's list outlives its table | 1 | 0 |
| A tail is used again under a reader | 1 | Not run |

The last two were missed at first, and each now has a case of its own.
