# What a point costs after its commit

## The problem

On twelve storage nodes, loading rows took 1.0 of 6.6 cores, flushes 0.33, volumes 0.21 and loading tables after moves 0.12. A profile of two minutes shows no merge, so a slice ran for longer:
a twelfth of the day on two nodes with 80 regions, and buffers, caches and a topic's budget in proportion. There volumes cost more than flushes, and fetching files grew from minute 12 on.

The aim was half. **It is missed.** In the slice, minutes 5 to 8, one run of each on a busy machine:

| Millicores | f9264bab | 37680ef5 |
| --- | --: | --: |
| Loading rows, live and replayed | 79 | 59 |
| Volumes | 54 | 0 |
| Flushes | 41 | 36 |
| Loading tables | 11 | 9 |
| Uploads | 10 | 6 |
| Probes for new series | 8 | 3 |
| All of these | 203 | 113 |

Merges add about 30 to each column, averaged over time, and describing their files about 5 to the second.

## The roofline

On this machine a simple pass over a column takes 0.6 ns an entry, and a counting sort's step 3 ns a row. The day's mean row has 2.2 values. It needs three numbers of its head read one after another, a look-up, a copy,
a sort, and two passes for each value: about 40 ns by that arithmetic. A flush should take about 20 ns a point. Both are at two to three times that.

## What was changed

**Loading.** Four bytes for each key give its group and slot, so most rows need no hash, record or schema's number. Changes are added to decoded numbers, and a block's column takes two passes, not five.
`tools/bench/region-cost`, old and new sharing a core, in three pairs with the same digest of answers:

| ns | Before | After |
| --- | --- | --- |
| Loading a row | 240, 271, 255 | 181, 200, 191 |
| Replaying a row | 165, 183, 178 | 117, 134, 123 |
| Flushing a point | 81, 89, 87 | 79, 85, 83 |

The one profile of the whole day on twelve nodes showed 1.14 cores for loading, and so no gain. In that build the JVM did not inline reads and writes of words in arrays, which took 0.67 cores in all. On 150 nodes, where it did, loading fell from 0.66 to 0.49.

**Rare wide values are patches.** One float of full precision widened its block's column to nine bytes a value. Now such values lie before the column, and its lowest distances name them, so a reader makes no search.
Rows of 300 small integers, with 2% of such floats, took 2.2 bytes a point in 0.8.0, then 9.0, and now 1.5.

**The newest eight provisional files get no volume.** Each flush passed the threshold of 1 MiB, so its file was outlined and the region's volume written again, only for a merge to replace both.
The price is that a cold list of labels opens up to eight files more.

**A probe for a new series looks back a minute first,** then twenty, then two days. It had opened every file, and fetched the young ones whole, to find a point three seconds old.

**Smaller ones.** A stored table's shared labels are looked up once, and only a label's first use is hashed for the summary. A file's keys are compared in one walk, not two. Merges that wait for flushes no longer have their files counted at each checkpoint, which took an eighth of a loop with 4,000 regions.

## What still grows

Neither build's cost stayed flat. Once the last hour's files outgrow `--cache`, each miss of a page fetches a whole young file, which pushes out what the next panel needs. From minute 12, a node that flushed 0.6 MB/s fetched 15 to 30.
The old build's disk and fetch threads rose from 30 to 200 millicores by minute 28, and the new one's to 125 by minute 17, where the runs were ended. Resident memory was still rising toward the heap's limit in both.

One remedy was built (39fe0502, removed by e78f2ac5): a file that the cache has pushed out comes in ranges. With a quarter of the cache, in the sixth minute of one run each, two nodes fetched 0.87 GB in 3,819 requests, against 2.24 GB in 1,638.
Their disk threads took as much, and [a request costs a store as much as 1.6 MB](moves-and-the-store.md#the-roofline), so it was removed. Fewer panels that read their whole hour again would help, and so does a larger cache.

### 75 minutes

7cf5fdc7 ran a quarter of the day for 75 minutes: three storage nodes with the twelve's load and settings, and so a cache of 1 GiB. The whole day's files would not have fitted on the disk.
It shared five cores with its generator, and the disk with much else, so its waits say little. All of 290,453 answers, and a sample of 298M points, were right.

| Minutes | Cores | Storage nodes: resident GiB at the end | Writes' median, ms | Panels answered; failed | Rules that failed |
| --- | --: | --: | --: | --- | --: |
| 10 to 20 | 3.2 | 7.7 | 37 | 17,786; 0 | 0 |
| 20 to 30, the first merges | 3.8 | 12.0 | 132 | 10,657; 529 | 0 |
| 30 to 40 | 3.7 | 12.1 | 118 | 14,361; 20 | 0 |
| 40 to 50 | 3.9 | 12.1 | 875 | 3,354; 3,193 | 293 |
| 60 to 70 | 4.0 | 12.2 | 922 | 2,090; 3,880 | 380 |

The last two columns come from the lines of progress, and leave out requests that ended late. In the whole run 48,122 panels and 7,971 rules were refused, and 211 writes.

**Memory stopped growing in minute 28,** at the heaps' size. **The cost did not, and the run misses its aims.** From minute 40 the cores were full, and the last five minutes gave 0.33M points per CPU-second.
In minute 35 a node flushed 1.6 MB/s and fetched 122, and in minute 70 it fetched 157. Its disk and fetch threads took 0.23 of its 0.77 cores. A panel that fails leaves nothing in the result cache, so the next reads its whole hour again.
Since then [heirs get the fleet's cached panels](results-that-outlive-a-move.md), rules have places of their own among scans, and merges are staggered. The run has not been repeated with those, or with a cache that holds the hour.

A second remedy was tried (926540ab, removed by bf223132): a file comes whole only if the cache holds 512 of its size, and not 16. Both ran side by side on four cores each, with an eighth of the day, and a quarter of the buffer and the cache.

| Three nodes, seconds 600 to 1,100 | GB fetched | Requests | The store's cost, at 1.6 MB a request | CPU-seconds |
| --- | --: | --: | --: | --: |
| 16 | 37.2 | 27,900 | 51,200 | 384 |
| 512 | 10.6 | 44,200 | 50,800 | 352 |

We had expected ranges to win clearly once files were merged. They cost the store as much, and with two runs 8% of CPU is within the noise. A cache that holds the hour is the remedy, and the sizing page now says so.

## What failed

None was committed.

| Try | Result |
| --- | --- |
| Heads read in a loop of their own, and values copied once | 6 to 10% of loading, for a second decoder |
| A flush touches all fields of the next streams | 68.5 ns a point against 69.3. The time moved to the touches |
| Pruning the search for near decimals | Under 2% of a merge |

Tails of fixed width were not built. By arithmetic they save 5 ns a value, but double a meter's tail.

## Wrong guesses

- That probes alone made the fetching grow. They led the profile, but without them it grew as before.
- That a row's look-up was most of its cost. With it nearly gone, decoding, appending and sealing are about a third each.

## What stands in the way

- **A flush gathers in the order of keys, and blocks are in the order of arrival.** That is a third of it, in cache misses. Turning each group around in one sequential pass might save a fifth, for a second copy of the buffer.
- **Little can be kept from flush to flush.** A region moves about as often as it flushes, and some of its keys change each time.
- **A first merge takes 75 to 80 ns a point,** or 0.4 cores for the day, on files from the slice. Its inputs have about 35 points a chunk, so none can be copied. A third is the dense coding of floats of full precision, and a fifth is times, which are coded again for each field.
- **A move replays 0.7 rows for each that is written.** Flushing a large buffer before its move would save 3 to 5% of a storage node by arithmetic, and make more files for reads and merges. It [lost once](cost-of-flushes.md#what-lost), and was not built again.
- **A small region's first flush is six synced puts and a deletion,** which took seven times as long as coding its file in a directory. That is the last flush on 150 nodes.
