# Chunks of long strings

## The problem

A chunk was 256 points, whatever their size, and a string may be 256 KiB. Reads and merges decode chunks whole.
Reading the [merge by key range](merge-by-key-range.md) for what it does not count raised the suspicion, and two runs
on real processes with default settings confirmed it.

- Eight flushes, each with 130 strings of 250 KB in one series beside 20,000 series of one point, counted as short
  series. Their merge took every input's chunk in one step, and the storage node exited with its heap full. Any later
  leader would have planned the same merge.
- An export of 300 strings of 120 KB was refused, with a message about more than 1,024 points.

## Options

The first two were not built.

| Option | Why not |
| --- | --- |
| Decode only the strings that a window needs | Cures exports alone. A merge still holds a page of each input, and a page holds a whole chunk |
| Record each file's largest page, and plan merges by it | A new manifest version, and such files would never be merged |
| Judge "short" by bytes too | Enough small series hide any large one. We added it all the same: it spares merges that shrink nothing |
| **End a chunk once its distinct strings pass 256 KiB** | Chosen. It bounds what every reader of a chunk holds |

Only distinct strings count, so a long string that repeats is still stored once in 256 points.

A merge used to take a short chunk for the last of its series. It now looks at the next chunk's key. The merge of 0.2.0
would misread a short chunk in the middle, so such a file has version 4. Other files keep version 3, so that this
change alone does not call for a full stop.

## Figures

On six cores of a busy shared machine, before and after.

| | Before | After |
| --- | --- | --- |
| The eight flushes, once | The node exits | Merged into files of up to 53 MB |
| Export of 300 strings of 120 KB, once | Refused | 1.5 s |
| Export of 8,000 strings of 10 KB, a third overwritten | 32 s, once | 5.2, 4.8 and 3.7 s |

## Files of earlier releases

They keep their large chunks, and we first left it at that: we expected a refused export, or a failed merge where many small
series hide a chunk from the planner. With files that 0.2.0 wrote it was worse. A scan holds a page of every file for its chunk
headers, so plain reads ended the node too.

Only the last option was built.

| Option | Why not |
| --- | --- |
| Leave such files out of merges | Does nothing for reads |
| Rewrite each such file alone | Reads come before the rewrite, and followers cannot rewrite |
| Load a large page for each use, and let go of it | 64 MiB for each scan thread, read again for every few strings |
| **Read a page over 1 MiB in ranges** | Chosen. No format changes, and ordinary pages are read as before |

The file has one checksum for a whole page. So the first use passes over the page, checks it, and notes a checksum for each
32 KiB, against which later ranges are checked. The chunk is decoded with each string's place instead of its text. A read
stops between two points when it is heavy enough, and a merge takes 256 KiB of strings from it in a slice.

Strings of 260 KB in one series, written by commit 0130221 and read with default settings. One run each, on six
cores of a busy shared machine. Every exported value and time was compared.

| | Before | After |
| --- | --- | --- |
| Export of 14 files of 32 MiB | Refused. PromQL queries, eight at once, then end the node | Not run |
| Export of 52 files of 32 MiB, 1.7 GB | The node exits | 76 s |
| Export of 7 files of 64 MiB | Not run | 27 s, and 13 s once merged |
| Merge of those 7, each with 30,000 small series, and a small eighth | The node exits | 5 s, into files of up to 51 MiB |

With `--small` the 7 files were exported and merged too.

A PromQL query still counts a series' strings against its memory, in old files as in new ones, although it then skips them. It is
refused past about 23 MiB of them in its range.
