# An independent check of the write path

This checks the changes from 2b7183d9 to 0d279697 from outside, on real processes. It found no lost, doubled or misplaced point under faults.
It found one wrong order within an OTLP request, and two structures that can fill a storage node's heap.

## Method

Each cluster had three log nodes, three storage nodes, a controller and two gateways, on a busy machine. Each client owned its series, and kept for every
point the values that its answers allowed. A 204 sets the value, a 503 changes nothing, and a 504 allows both until a later write. After a broken connection the
value may appear for 30 s more. Exports, mostly through the other gateway, were compared with that record during the run, at its end, and after every node had been killed and started again.

Clients sent lines, remote write 1.0 and 2.0, JSON lines and OTLP as JSON, with gzip, unsorted labels and bad series among the good. Values were of every type, and
times from 1684 to 2255. Bulk senders gave each request a millisecond of its own and each series its id as the value, so counts and sums show a lost, doubled or misplaced point.

## Promises

| Promise | Tried with | Outcome |
| --- | --- | --- |
| P1, P2, P6: an acknowledged point shows once, under its own labels | All the faults below. The same labels under a changing `db`, `extra_label`, retention rule, replica label and limit on new series | Held |
| Values keep their bits, and times their nanoseconds | Mixed types in one field, extreme integers, 10,000 fields and texts of 250 KB, through replays. `unflushed --export` for all but the largest | Held |
| P3: a leader's read has every acknowledged write; no partial batch or gap | Readers racing writers that count up, on leaders and followers | Held |
| P4: a 503 leaves no trace | Floods of back-fill, over up to 400 kept connections with pipelined and chunked requests; small buffers | Held |
| A write that was given up undoes no correction | 100 senders of mostly back-fill while a gateway was paused or cut off, with 232 requests in doubt corrected through the other | Held |
| The later write of a request wins | Every protocol, with copies of a pair | Find 1 |
| The log keeps what is committed | Merges of its index (320 regions, 40 topics of 512 KiB); disks with 0.5 to 14 MiB free; links of 8 to 40 Mbit/s | Held |
| An upgrade from 0.6.0 can be rolled back | Up, back, up and the finalize, under load, twice: once with merged log files | Held |
| No index or cache changes an answer | PromQL against the clients' record, and 4,110 random queries against 2b7183d9, with late points, texts, stale markers and pairs | Held |
| A delete by replica uncovers nothing | Readers on leaders and followers during deletes, with a failing store | Held |
| Rollups give what raw points gave | 256,361 values at three resolutions, with infinities, NaN and 1.7e308, against a cluster without rollups | Two windows each of `rate` and `increase` were reported to differ, by 6 and 9%. It is rounding. In a later run of 21,079 windows, the five that differed each held a value of 1e300 or more, which cancels and swallows the hundreds that were added beside it |
| P8: no request stops the others | A delete by replica over millions of series | Finds 2 and 3 |

## Counts

Sixteen runs of the main check, the last two on 0d279697:

| Of | Count |
| --- | --: |
| Acknowledged requests; their points | 333,511; 110M |
| Refused requests; abandoned ones | 18,801; 2,523 |
| Exports; points compared | 82,480; 87M |
| Queries against the record; racing reads | 21,959; 154,914 |
| Deletes; changes of settings | 822; 1,090 |
| Kills of one node; of a whole role or cluster; emptied log disks | 60; 15; 12 |
| Pauses of up to 25 s; cut links; spells of reset connections | 34; 12; 29 |
| Rounds of six moves; splits; purges | 52; 17; 18 |
| Spells of a failing store; full disks; slow links | 8; 6; 5 |

One run had TLS and no partition label. In another `skerry bench` wrote and checked 62M more points.

## Finds

1. **OTLP could let the earlier of two copies win.** If one request had a replica's sample and a point without the label at the same time, the order of their keys' first mention decided.
   2b7183d9 did so too. 80693eb2 fixed it, and the script holds.
2. **A delete by replica kept every overwritten series in memory.** With 10M in one region, a node with the default heap ran out of it. 2b7183d9 took under a second for 6M.
   Since 156c4bf5 it goes in rounds. 1.5M series on a `--small` node took 57 s with a kill midway. Reads and writes went on, and the result was right.
3. **A rewrite does the same, in `Overwritten.in`.** It keeps about 260 bytes for each series whose point another copy has overwritten. On 0d279697, a delete by replica over 10M such series, in a region that
   split meanwhile, still ended a node with the default heap. A split of 6M with no delete did no harm in 70 s.

## Wrong turns

Four runs do not count. Two misread `-0` in an export, one sent `X-Scope-OrgID` to 0.6.0, which ignores it, and one was stopped because the log merged nothing.
With topics of 1 MiB, regions flush before the index reaches its limit.

## Not tried

Delayed or reordered packets, since the kernel had no netem. Power loss, clock jumps, OTLP as protobuf, tokens that are confined to a `db`, remote read, and P5's ten seconds.
