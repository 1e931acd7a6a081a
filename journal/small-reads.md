# A small read's cost follows its matches

## The problem

A read by zone or device names no partition. Every storage node asked each of its topics to confirm its epochs, pinned all its regions, and opened every buffer and file, nearly always to find
nothing. The incident has 75 such reads a second. At 150 nodes they were estimated at 14 cores with one file a region, and 29 with five. The aim is 4.

## How it was measured

All of it ran on 12 storage nodes with 80 regions each and 60 topics, on six cores of a busy machine. **Nothing here has run at 150 nodes,** so those figures are estimates.

- `tools/bench/read-cost` sends one kind of read at a time beside writes, and takes off what the cluster uses with no reads. Each build ran once, with three rounds. Later rounds are warmer.
- For the trade-offs, one throwaway build changed its behaviour every 15 s during `bench day --incident --slice`, with three gateways. So the designs alternated in the same warm JVMs.

CPU-ms for one read, in the whole cluster, as the range of three rounds:

| Build | No match | A device | A zone of 80 sites | A site |
| --- | --- | --- | --- | --- |
| Before (7c818e8a) | 21 to 23 | 22 to 26 | 26 to 29 | 2.1 to 3.1 |
| The same, five files a region | 39 to 48 | 40 to 46 | 47 to 52 | 2.7 to 4.1 |
| The gateway confirms (e34abb65), on four cores | 21 to 28 | 21 to 22 | 25 to 26 | 2.6 to 3.2 |
| And nodes test summaries (a draft of 85d3bed7) | 6.0 to 11 | 6.7 to 9.5 | 15 to 21 | 2.4 to 3.0 |
| And gateways skip nodes (e1671f92) | 3.1 to 4.7 | 4.5 to 6.5 | 19 to 22 | 1.9 to 5.0 |
| The same, five files a region | 2.7 to 4.6 | 3.5 to 6.0 | 20 to 23 | 1.7 to 4.7 |

The last two rows and the second ran while the other cores were full, and the last two also have the result cache. That zone has a match on all 12 nodes, so none is skipped. Why it did not get cheaper than 19 was not profiled.

## Who asks the log

The plan was one confirmation from each storage node to each log leader. But moves scatter a node's regions over all topics, so that is still up to 150 times 14 round trips for one read.

So **the gateway asks**, in one packet to each log leader, and passes on each region's epoch and last committed entry. A round serves every read that came before it began, and so does any later round.
A read thus holds only a round's number, and its retries need no new one. Nodes still ask for whatever a round missed. That covers a gateway that is cut from the log, and 0.6.0's gateways, with no further mechanism.

By itself it took the slice's incident from 3.0 cores to 2.6, in one run each, and the log's part from 0.7 to 0.5. Its price is one more round trip for a matching region that has unheard commits, since its leader must ask for them.
A read of a site is confirmed by its node as before.

## The summary on a node

The design had one map for a node, from label to regions. It would hold each label a second time, and need cleaning at every move. Instead each region's table has a set of 32-bit hashes, which lives, dies and is counted with it.
The gateway hashes what the selectors require, so a node with no match neither decodes the task nor wakes a thread. A region with no match waits only for entries that define keys, so its commits are still applied in bulk.

An empty answer then cost a node 0.25 ms, against 1.5. Testing its 80 sets was 9% of the node's samples, and most of the rest was waking up, Netty and the codec, all with cold caches. So one map could have gained little.

## Skipping nodes, or gathering reads

At 0.25 ms, 150 nodes and 75 reads a second are 2.8 cores of empty answers. That is the roofline of asking every node. There were two ways under it, and both were built.

- **Gather** (e8aaf064): while reads overlap, begin rounds 75 ms apart, so that a node wakes once for several.
- **Skip:** gateways keep copies of the summaries.

| The incident | Scans a second | Millicores that reads add to 12 storage nodes | To gateways and log | Storage nodes' cores, times 12.5 |
| --- | --: | --- | --- | --: |
| Neither | 920 | 384, 356, 396 | 195, 239, 288 | 4.7 |
| Gather | 922 | 271, 294, 328 | 81, 191, 259 | 3.7 |
| Skip | 200 | 158, 167, 228 | 137, 200, 268 | 2.3 |
| Both | 231 | 149, 183, 194 | 71, 202, 164 | 2.2 |

Skipping pays most and delays nothing, so it stays. Beside it, gathering gained little for some 35 ms of waiting, and e1671f92 removed it. Reads that wait for the same round still go out together.
Routes kept by leader (e34abb65) went too: only the regions that are left get routed. On the ordinary day skipping cut scans from about 370 a second to 150, and the change in CPU was lost in the noise.

A copy must never miss a key that another gateway has acknowledged. The log already answers each read, so it now also says which entry last brought each region a key, or that the region is sealed.
The prototype, which gave the table above, differed from what was kept in three ways:

| Prototype | Kept | Why |
| --- | --- | --- |
| The log parsed each entry's head | The writer sets one bit of the first byte | The log stays ignorant of entries. Snapshots lack the position, which costs one more question to each region |
| A new key sent the whole summary again | Tables only grow, so a node sends the texts that the copy lacks, 4,096 at most | Churn would have cost a whole region's labels a key |
| A hash set for each region | Bloom filters, 64 regions to a word | 188 look-ups in place of 12,000, on the loop that takes writes, and a fixed size |

## All together

`UP_OPTIONS="--topics 60" tools/bench/day STORE 0.08 --incident --duration 20s`, once each. The later build also has the table and the result cache. No answer was wrong.

| | Cores, writes included | Of them storage nodes | p99 of a site's rule; another; a panel, in ms |
| --- | --: | --: | --- |
| 7c818e8a | 3.0 | 1.9 | 36; 51; 53 |
| e1671f92 | 1.7 | 0.7 | 12; 15; 15 |

One run of the slice's ordinary day took 2.4 cores, with a p99 of 0.5 s for a board. So a slice does not show the slow boards of the full shape.
A gateway's work for each round grows with the regions, and was measured only with 960.

## What is left

- Each new key costs one question to its node from each gateway. With 1,500 new keys a second and few reads, most nodes would be asked again, as with no copies.
- After a table starts again, or a split, the region is asked for the times of its older files. So is every region for what 0.6.0 stored.
- `meter=~"m7.*"` opens every region that has the label.
- The round is now most of an empty read: 2 ms on six log nodes, since each of 60 topics has its own heartbeats.
- A match costs its node about 1 ms. The profile is flat: the scan's thread has under a third of it, and three wake-ups of the loop most of the rest.

## What went wrong

- **The simulator's comparison found a miss in its first 150 seeds.** A split's child gave its table the id of its parent's, and so took inherited files for described. Ids now depend on the region.
- **Empty answers hid overload.** A node measured its delay only while a scan was open, so in a simulated storm of empty reads the gateway's window ran away, and a write waited 1.3 s.
  Now every eighth such read starts a probe, and a message that finds the probe overdue reads it first.
- **A read of all time was never skipped,** since "no undescribed point" and "from the beginning" were the same number. A test that counts the nodes asked showed it.
- **`FillingDisksTest` had passed by luck.** One more random draw failed it, and on the earlier code 40 of 100 other seeds did. The log did not count entries that awaited sorting among what regrouping would write (69724eb9).
  Four of those 100 still end in doubt, for a cause that was not found.
