# Matching many selectors

## Problem

Each read compiled every pending delete, and tried each on each series. Each field of each late row was tried on every retention rule. With 1,000 meters
erased among 1M series, metric names took 23 s in place of 2.5 ms, and a sum 15 s in place of 0.12. Under 64 rules a back-fill fell from 2.5M points/s to 32,000.

## Design

One index serves both (4b59ffe). A selector is filed under the condition that it shares with the fewest others, so `{db="grid",device="m7"}` goes under its
device. Listed values are one hash look-up for each label. A region keeps its index for as long as its tombstones stay the same, and builds it off the loop.
A scan judges each key once for all its metrics.

Regular expressions cannot be looked up, and RE2/J has no way to run a set of them as one. Nanoseconds for a row of ten fields under 64 rules that match nothing, in a bare loop:

| Rules | Devices | Literal text checked first, and outcomes remembered (4b59ffe) | And a mask of letters before that (7c9dbcd) |
| --- | --: | --: | --: |
| `lab-7-[0-9]+` | 2M | 1,277 | 69 |
| `.*(test\|spare)7x.*` | 2M | 2,615 | 119 |
| Four shapes, on three labels | 20,000 | 493 | 166 |
| The same | 2M | 1,080 | 248 |
| `(?i)lab7.*` | 20,000 | 4,863 | 5,480 |

We had expected remembering to do most of it. But a fleet comes round in order, and so defeats any table smaller than itself. A value that lacks one of an
expression's letters now needs no table at all. An expression that ignores case has no required letters, and stays slow.

## Look-ups of labels

A file's index still lists what was deleted, so look-ups scanned all its series. Now only the values of deleted series are in doubt, one surviving series clears each,
and the few that have vanished are remembered with the region's index.

The model test found a wrong assumption: a merge's output can list keys whose series are all in its other outputs. So doubt goes by keys, and not by series.

Look-ups also ask whether a rule has expired anything in a file, which took 386 ms under 64 rules. A rule that matches nothing in a file is now tried on it once (c8cb547): 3 ms.

## Result

`tools/bench/neighbours CHECKOUT erasures rules`, on four cores of a busy machine. Waits varied by half between equal runs, so these are CPU milliseconds for a query.

| | None erased | 1,000 | 10,000 | 1,000 in 0.4.0 |
| --- | --: | --: | --: | --: |
| Metric names | 8.7 | 4.7 | 5.2 | 38,260 |
| A sum over all | 281 | 324 | 322 | 39,050 |
| One device | 6.6 | 6.3 | 4.5 | 21.5 |

The sum cost 376 against 290 until an erased key was looked up once for all its metrics. The 10,000 were ten deletes of 1,000.

By turns, a back-fill did 1.7M and 2.3M points/s under 64 rules, and 2.3M and 1.9M under none. A count of all took 775 to 966 ms of CPU, against 687 to 949.
Metric names took 2.7 ms against 1.5, which is more than a fifth, and was left.
