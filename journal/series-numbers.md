# Numbers in place of labels

From format level 4 numbers outlive flushes: see [the table of series](table-of-series.md).

## Problem

Remote write brings a whole key with each sample. 0.3.0 packed keys against the row before, which gains nothing when a
part has one row, and so the log stored and replicated each key for each sample.

## Who gives the number

| Option | For | Against |
| --- | --- | --- |
| The gateway | Short rows on every hop | Each gateway holds every series. A region's log then mixes several numberings, each of which must survive trims, moves and the gateway's death |
| A cluster-wide dictionary | One number for good | A new service on the write path, and memory for series that are long gone |
| The hash itself | No state | 13 bytes, and the key must still reach the log once after each trim, which needs the same table |
| **The region's leader** | One writer and one order, the log's own | The key still crosses from gateway to leader |

Only the last was built (e34570a).

## How the numbers stay right

- An entry carries the keys that it uses for the first time. So a number's meaning depends only on earlier entries.
- Numbers start again at each flush and each new epoch, with a flag in the entry. A checkpoint then needs no dictionary,
  and a series that has gone costs nothing after its last flush.
- A resent part is numbered anew by whoever leads. A part that is skipped as a repeat still defines its keys, since later
  entries use them.
- A region that must flush in mid-replay cannot choose the place. That manifest carries the definitions.
- The writer knows a key by 104 bits of XXH3-128, with a seed that each process draws, and keeps none of its bytes. Hashing
  a whole frame first lets the look-ups' cache misses overlap.

The planted bugs `repeat-defines-nothing`, `definitions-not-in-manifest` and `boundary-outlives-leader` break the
middle three rules.

## Result

At the full shape, gateways sent 213 MB/s for 3M samples/s and the log took 35 to 38 MB/s: 12 bytes a sample, definitions
included. Ten-field lines went from 10 bytes a point to 3.7. Numbering and hashing are about 9% of the storage loop.
