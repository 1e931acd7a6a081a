# Taking the leader off the write path

Not adopted. The prototype is a patch of about 1,100 lines to 0.6.0 (d1346d9f): `git show a14771db:journal/granted-append.patch`.

## The problem

A shuffled request passes through all 150 storage nodes before it reaches the log. So it waits for the slowest of them, and every tick wakes them all.
With remote write at the full shape, 0.6.0's p99 was 140 ms. Shorter ticks did not cure that: at 10, 5 and 2 ms the p99 stayed between 99 and 114 ms, and the cluster used 17 cores in place of 11.

## What was built

A leader *grants* gateways room, and they append to the log themselves. The log checks epochs, repeats and gaps, and gives the sequence numbers. It feeds each leader its entries every 250 ms, and
before it confirms a read. Moves, a killed storage node and orderly changes of log leader worked. Splits, deletes, followers and limits were never run.
Grants did not expire, and Raft snapshots lacked the gateways' marks.

## Figures

The full shape on one machine, with 10 moves and 33 site queries a second. Each row is one window of 8 to 42 s, after about 140 s of warm-up, so a difference under a tenth means nothing.

| Traffic | Path | Tick, ms | Cores: gateways + log + storage | M points per CPU-second | p50; p99, ms |
| --- | --- | --: | --- | --: | --- |
| Remote write, 3M/s | 0.6.0 | 40 | 2.7 + 2.8 + 5.8 | 0.26 | 80; 140 |
| | 0.6.0's, in the prototype | 10 | 3.4 + 4.0 + 9.7 | 0.17 | 60; 105 |
| | Granted | 40 | 2.3 + 2.2 + 3.8 | 0.36 | 55; 99 |
| | Granted | 10 | 2.8 + 3.5 + 4.2 | 0.28 | 26; 56 |
| | Granted | 2 | 2.8 + 4.8 + 4.7 | 0.24 | 16; 45 |
| Lines by site, 5M/s | 0.6.0 | 30 | 1.0 + 1.6 + 3.9 | 0.75 | 34; 51 |
| | Granted | 40 | 0.8 + 1.5 + 2.6 | 1.00 | 31; 53 |
| | Granted | 10 | 1.1 + 2.6 + 3.0 | 0.73 | 13; 21 |

So it gives 1.35 times the points per CPU-second, or two fifths of the wait, but not both. Storage loops fell from 3.6 cores to 1.7, whatever the tick. A short tick hands that saving to the log, where a
round of receiving, copying, syncing and answering cost about 0.55 ms.

It also hides sick storage nodes. With one frozen for 200 ms every 3 s, the p99 was 75 ms against 242, and with one killed 82 against 250. Real grants run out, so these two flatter it.
Reads of a point just written took as long as before, and all 46 saw it. In the window in which the generator restarted its load, the prototype's p99 was 373 and 493 ms against 146 and 178. We do not know why.

## Why not

**Each gateway logs each key.** No leader merges their numberings any more. On a slice of 26 storage nodes:

| Bytes of log for a sample | 0.6.0 | Granted |
| --- | --: | --: |
| Ten series to a key, 3 gateways | 17.5 | 15.2 |
| The same, 12 gateways | 19.9 | 30.7 |
| A key of 15 labels for each series, 3 gateways | Not run | 95 |
| The same, 12 gateways | 33 | 187, and the cluster stopped |
| The same, 3 gateways, numberings that outlive flushes, and no balancing | | 16.5 |

The bytes fill a topic's budget, which forces flushes, which end the numberings, which logs the keys again. Lasting numberings cured that in one run of 45 s, but with 12 gateways that form stopped too.
In the stop that we examined, log replicas took snapshots and replays then met undefined numbers. The missing marks are the likely cause, unproved. Either way a fault in the log's state would now spoil every node's replay.
And by arithmetic, a gateway that starts would log 8 GB for 30M keys of 280 bytes.

**The code would not shrink.** About 2,750 lines could go, and an estimated 2,500 to 3,500 would come. The entry is a stored format, so one release would carry both paths.
The new work lies in the most delicate places: marks in snapshots and forced recovery, a barrier record for deletes, a seal for splits, and a stored dictionary for each region.
A token with a limit on new series would still wait for every leader.

## When to look again

When a p99 well under 80 ms matters more than cost, or storage nodes often pause. It must first pass with 12 gateways, a long key for each series and a gateway's restart.

## Wrong guesses

- **That it would halve the cost.** Storage loops were only a third of it.
- **That ZGC on log nodes would pay at short ticks.** At 2 ms it took the p99 from 45 to 38 ms, and made the log 15 to 32% dearer.
