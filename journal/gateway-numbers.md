# Gateways number keys too

Since 0.9.0 gateways use [the table's numbers](one-numbering.md).

From format level 4 only a new table ends the numbers, and a flush does not: see [the table of series](table-of-series.md). Every part is now numbered, [by the parsing threads](packing-on-parsers.md).

## Problem

Remote write brings a sample's labels with every sample. A gateway sent 76 bytes for each, or 306 with 15 labels, of which the leader logged 12. The
leader then hashed and looked up each key with cold caches, at about 240 ns a row. On separate machines those bytes set the wait.
[Series numbers](series-numbers.md) had left this as the next thing to try.

## Options

| Option | On the wire | The leader's work for a row | Verdict |
| --- | --: | --- | --- |
| Send a wide hash, and the key when a filter says the leader may lack it | 28 bytes | Both look-ups stay | Not built. It saves only the hashing, and needs a seed that all processes share |
| The gateway's numbers go into the log as they are | 13 | None | Not built. Every key is defined once for each gateway, and a checkpoint must carry or end several numberings. That is a new entry and a new manifest |
| **The gateway's numbers live on the wire alone, and the leader translates them** | 13 | Two reads of a small array | Built (c9022c7). Nothing that is stored changes |

## Why it is safe

Numbers are only a compression of the connection, as in HPACK, and either end may forget them. A part says which numbering it uses, by the cut that began it, and how
many texts that numbering had before. A leader takes the part only if it has exactly that, and otherwise says wait. A resend always spells its keys out, so it cannot fail the same way.
A new leader, a new gateway process and a lost part are all this one case. The planted bug `translation-outlives-numbers` breaks the rule, and fails 7 seeds in 150.

## Flushes

The leader's numbers end at each flush, and it keeps no key's bytes, so its translations end too. At five to forty flushes a second, a dropped part for each would put a resend into nearly every tick.

| Option | Verdict |
| --- | --- |
| Keep each gateway's keys at the leader | Three more copies of every key, which no flush frees |
| Translate through the old definitions for a while | They hold only what has been applied, up to a second behind |
| **Give notice** | The leader tells the gateways, and flushes 50 ms later. For 500 ms their parts stand alone |

Under memory pressure a flush does not wait. With 800 flushes a second that made up to 490 resends a second, so such a node now asks for spelled keys (72ea709).

## Result

On the [slice](flat-ticks.md), at 0.5M samples/s and 48 ms ticks. Each figure is one run.

| | Spelled | Numbered | With digests |
| --- | --: | --: | --: |
| Bytes from gateways for a sample, 6 labels | 76 | 13 | 13 |
| The same with 15 labels | 306 | 19 | 19 |
| Storage loops, 6 labels, cores, on one machine | 0.59 | 0.55 | 0.53 |
| Gateway loops, 6 labels, on that machine | 0.21 | 0.31 | 0.24 |
| Gateway loops, 15 labels, on another | | 0.36 | 0.23 |

**The first form lost.** The gateway's loop hashed keys that an HTTP thread had written on another core, and waited 160 ns a row for them. Sweeping through the request first did not
help. Since acc6ae8 the parser makes a *digest* of 32 bytes while the row is in its cache, and the loop reads nothing else of a known key's row.

With six labels on one machine the CPU is about even: the storage loops gain what the gateways lose. The gain is with long labels, where storage nodes now cost what they do with short ones (0.49 cores,
against 0.4.0's 0.88 at 30 ms ticks), and on a real network, which carries a sixth to a sixteenth of the bytes. We had expected the leader's share of a row to fall by two thirds, and it fell by
a sixth: the rest is the same cold misses, on other objects.

## What it costs

A gateway holds a table for each region, of 24 to 48 bytes for each key, up to `--gateway-buffer`. Past that it forgets regions in turn, and their keys are sent again. Lines of many fields
have one key for many points, and still go spelled. A digest adds 32 bytes to each waiting row.

## Not built

Hashing a request's raw label bytes, so that a known series is never parsed. By the profile that is 135 ns of the gateway's 350 for a sample, or 0.4 cores in all. The key is needed after all whenever a leader lacks it, a part is
resent, or a limit or an HA pair looks at it, so the gateway would have to keep the body and parse it again.
