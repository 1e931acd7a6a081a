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

Files from earlier releases keep their large chunks until they are merged. Such a chunk can still be too much for an
export, which then needs a shorter range, or for a merge, if many small series hide it from the planner.
