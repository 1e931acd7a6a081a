# The file: by metric, with shared times, read in place

## The problem

Two thirds of the series are meters, with one to ten points in a flushed file. So bytes and CPU for
each series matter as much as those for each point. Remote write brings a row's fields one by one, so
sharing times within a row is not enough. And a fleet-wide read wants one metric, not ten.

## Choices

Only the key index was built two ways. The rest was chosen by reasoning.

| Question | Chosen | Not built, and why |
| --- | --- | --- |
| Order | By metric, then key, then time | By key with all fields together: a fleet-wide read would fetch ten times the bytes, and a correction of one field needs merging across schemas anyway |
| Times | A table of distinct runs, found by hashing | Once a row: it shares nothing between remote-write fields, or between meters on the clock |
| Values | The decimal's own digits from the parser, as integers | XOR of doubles: short decimals have noisy low bits |
| Headers | Bit codes, so that a short chunk costs about 3.5 bytes more than a long one's rate | Byte-aligned headers with a general compressor on top: a read of one series would inflate a block |

## The key index, built twice

The first form (`00fd06e`) was a dictionary of labels and each key as label numbers: compact, and
decoded into arrays when a file was opened. I reckoned that the few recent files of each region would
fit the cache, and that was wrong. Decoded, it took about 110 bytes a key *for each file*. With 3M
one-field series and 265 MB of files, the indexes outgrew the cache, and every read decoded them again:
a check that takes 10 s had not finished after three minutes. Before that, a profile had shown a third
of the scan threads' time in decoding, and I put it down to threads that miss together all loading the
same file. That was fixed too, but it was not the cliff.

The second form (`d85244f`) decodes only a directory. Keys, labels, postings and time runs lie in the
same checksummed pages as the values, and are read in place. A key is stored as edits to the one
before, and its first label needs no postings because the keys are sorted.

One paired run on a busy shared machine, with everything cached (1M series, 8 regions):

| | Decoded | In place |
| --- | --- | --- |
| Bytes a point, flushed and after compaction | 0.977, 0.755 | 0.998, 0.767 |
| Flush, ns a point | 29.0 | 29.8 |
| One device; a site's latest values, ms | 0.069; 0.101 | 0.099; 0.134 |
| A zone; the fleet's latest values, ms | 11.6; 69 | 8.5; 59 |

So a narrow read pays a third more, and a miss costs a 16 KiB page instead of a whole index.

## Where flush time went

On a real cluster with six rows a key in each file, a third of the flush was sorting and indexing keys,
at 1.4 µs a key, most of it cache misses in comparisons. Sorting five bytes of each key at a time as
plain longs, and warming rows across series, took the flush from 32.5 to 26.4 ns a point in a paired
run. Restructuring the integer coder's loops, which I expected to vectorise, changed the flush by no
more than the noise.

## Half of VictoriaMetrics

The aim was half of VictoriaMetrics' bytes a point. It is met for short series and missed for long ones; [the manual](../docs/sizing.md) has
the table. The generator's noise alone is about 0.47 bytes a point. This coding's 0.63 loses mainly to whole-bit
widths and to lines that do not follow a turning wave. I estimated that a heavier one might reach 0.57. When
[it was built](dense-coding.md), it reached 0.59.

## How it is tested

`RegionModelTest` runs random histories of writes, flushes, merges, expiry and restarts against a plain
map; `-Dskerry.seeds=5000` runs more than its 250. `SavedFilesTest` reads stored files of versions 2 to 4,
and `OversizedPagesTest` files with the large pages of earlier releases.
`FileFuzzTest` feeds the reader damaged files with the checksums turned off:

    JAZZER_FUZZ=1 mvn test -pl engine/lsm -am -Dtest='FileFuzzTest#anyFile'
