# Wide scans of recent data

Buffers and these scans have since been [rebuilt](buffer-in-columns.md).

## The problem

In [the national day](national-day.md), reads of the whole fleet took 26 of 42 cores: 18M series a second, at 1.3 to 2 µs each. Four fifths of those series are read for one latest value.
The profile had 6 cores in reading keys to group by them, 5 in finding series in files, 4 in walking buffers and 1.3 in sorting keys.

The aim was 0.3 µs a series. **It is missed:** on a slice of the day, a series went from 0.96 to 0.38 µs.

## The roofline

By arithmetic, for a latest value in a national region, whose buffer has 42,000 streams. A substation's series has a share of 240 bytes in one pass over their records, which is 25 ns at 10 GB/s.
Its newest row or two come from main memory, at [about 35 ns](fresh-reads.md#wrong-guesses) each. That makes about 80 ns. No key's text is needed, and a file only for the series that the buffer lacks.

## The changes

| Commit | Change | Its cost |
| --- | --- | --- |
| 4047be45 | A table keeps each key's value number for the labels that wide scans match or group by. A scan reads one key for each combination, and remembers its group or verdict | 2 bytes a key and the distinct values, for up to 16 labels, in the table's budget. A label whose values take over 4 bytes a key has no column |
| fce69866 | Keys that are known by number make one batch if they fit, so nothing is sorted | A batch has more pieces |
| 8f83d664 | An open file remembers which keys have a metric, and that metric's latest time | A bit a key for each such metric, in the cache of pages |
| d2ea2e3d | Latest values are read a source at a time, newest first, into three arrays. A file is read only for the series that have nothing as late as its latest point. This replaced the search through each series' pieces | If some series' latest point is a string or is deleted, all pieces are listed too |
| e2886f9a | A plain selector's range leaves out chunks that its first step does not need. A file's further matchers go by postings, where those cost less than its keys | Up to two pieces may be read twice |
| c265a761, 2f0e547c | Up to 128 streams are walked side by side for latest values. No reader is allocated for each point | |
| bb144dc4 to 330b7857 | Keys come in the order of their records, one point skips the search for windows, and the list of pieces is sized once | |

A throwaway program ran queries over eight regions of 5,550 substation devices and 11,100 meters. They had five minutes of points from three kinds of sender, 3% of them late, in three files and a buffer.
Each build had its own class loader in one JVM, and they took turns at every query, since separate runs differed by 30%. These are CPU nanoseconds a series, as medians of 30 turns in one run. All gave the same totals.

| | A sum | Least by zone | Meters by grid | A graph's last three steps | Least of a minute | A rate over five minutes | Two inexact matchers |
| --- | --: | --: | --: | --: | --: | --: | --: |
| Before | 524 | 766 | 754 | 1,356 | 939 | 1,651 | 1,487 |
| 4047be45 | 497 | 557 | 493 | 1,040 | 637 | 1,436 | 1,252 |
| fce69866 | 492 | 569 | 510 | 1,046 | 611 | 1,394 | 1,350 |
| 8f83d664 | 401 | 501 | 440 | 1,009 | 622 | 1,384 | 1,144 |
| d2ea2e3d | 249 | 304 | 243 | 949 | 623 | 1,353 | 1,058 |
| e2886f9a | 231 | 292 | 248 | 675 | 638 | 1,331 | 627 |
| 2f0e547c | 223 | 270 | 224 | 677 | 582 | 1,269 | 624 |
| 330b7857 | 211 | 253 | 215 | 738 | 590 | 1,340 | 630 |

The last two rows also have other work on range functions and codecs. Their ranges are 1 to 9% apart the wrong way, and we did not find which change did that.
fce69866 gains nothing here, since these regions have flushed, which ranks their keys. It is kept for a region that has just moved: the day's 1.3 cores were sorting by bytes, which only unranked keys need.
A sum allocates 116 bytes a series, where it took 292.

| Before; after | A sum | Least by zone | A graph's last three steps |
| --- | --- | --- | --- |
| No file | 276; 179 | 447; 241 | 680; 527 |
| One file | 441; 225 | 670; 282 | 1,268; 717 |
| Five files | 855; 282 | 1,183; 369 | 2,221; 1,174 |
| Regions of 250 keys with one file, compiled as on a crowded machine | 754; 493 | 1,114; 569 | 2,291; 1,531 |

## On a slice of the day

A 24th of the national day, from two generators, ran on one storage node with 40 regions and no moves in the measured time. All of it had four cores. By arithmetic, wide reads covered 0.74M series a second.
Each figure is from one run, between seconds 160 and 200. No answer was wrong.

| | Before (eedb8e23) | After |
| --- | --: | --: |
| About four files a region (330b7857): long scans, millicores | 708 | 284 |
| The whole storage node | 930 | 476 |
| A board of the fleet, median and longest, ms | 1,193; 2,134 | 391; 527 |
| Hardly any files (d035f862): long scans | 525 | 278 |

The separate machines had been 1.5 times slower than this slice, so expect about 10 cores there in place of 26.

**The result cache needed no mending.** With points three hours late between its refreshes, a panel of 61 steps computed three and reused 58, in every region.
A region that has moved starts with none cached.

## Not built

| Option | Why not |
| --- | --- |
| One pass for identical scans | Rules and boards ask at different instants, so hardly any are identical |
| Each chunk's place by series number | By arithmetic, half of a national node's cache of pages, for files that latest values now mostly skip |
| Skipping by a file's latest time alone | Meters report on the clock, so their newest points are older than the substations' in the same file |
| Value numbers in the postings | Those go by hashes, and have only eight places, which selective reads need |

## What is left

The profile is flat. Of the slice's 284 millicores, walking buffers takes 94, files 48, grouping and adding 33, and choosing and numbering keys 44.

- A point of a range still costs about 60 ns in a buffer, since rows lie in order of arrival.
- A small region costs about 20 kB of objects for each scan. Reusing them from one region to the next is the thing to try for 12,000 regions.
- Keys are still read for `without`, for a label with a value for each device, for HA pairs, and where no buffer has any of the series.

## Wrong guesses

- That the compiler keeps a short-lived reader in registers. With the smaller inlining of crowded machines it does not, and readers of points were a fifth of the 5.4 MB that a storage node allocated each second.
- That deeper inlining would help. `-XX:MaxInlineLevel=30` changed the times by under 5%, in one run.
- That eight times the lanes would hide most of the rows' latency. They gave 3 to 10%.

## Checks

`WideScansTest` compares reads and groups with a plain map, over buffers and files that share a table. It caught each of five bugs that were put into the new paths, and `RegionModelTest` a sixth, in deleted latest points.
