# Slots for each node, or windows at the gateway

## The problem

A review found that nothing bounds a node's open scans. It proposed that a gateway count its unfinished scans for each node and class, begin a read only when all its nodes have a slot, and refuse one that has waited 5 s.
That would replace [the windows](overload.md), the nodes' word of their delay and the lane of long reads: about 450 lines.

The aim: with twice the reads that the cluster can serve, no write is refused, no rule fails, and a site's rule has a p99 of 200 ms.

**Each figure is from one run on ten cores that other work kept full,** at load averages of 60 to 170. Two builds ran side by side, with only the first compiler unless it says otherwise. Trust only large differences. No answer was wrong.

## What failed before

`tools/bench/day LAUNCHER 0.04 --storm 100` asked for about eight times the panels that were served, with both compilers. No write was refused and no rule failed, and it was calm within 5 s of the storm's end.
A site's rule had a p99 of 72 to 229 ms in each 5 s of the storm, but 1,499 in the first. So the windows hold cheap reads. Slow scans' logs, and a zone's loss at full size, showed these holes:

| Seen | Cause | Change |
| --- | --- | --- |
| A rule took 1.5 s as a storm began | One thread starts all reads' threads, in order | Rules have their own |
| Panels waited 25 to 37 s in `admission`, until their clients gave up | A node reported only its queues of long scans | It also reports any wait of a second for a place or a turn |
| The same, with few panels | A queue of under 50 was never overload | While four panels have waited 15 s and over ten wait, each arrival brings a refusal |
| Rules of the fleet spent 10 to 25 s in `lane` | Panels kept a third of the long lane | They get a 16th while six rules wait there |
| After a zone's loss, wide reads waited up to 28 s for their *turn* | Reads that wait for a replay held the window's four places, for up to 2 s each | A rule gives its turn up at once for a replay. Rules have eight spare places, and not two |

Those reads' usual turn of 75 ms at full size is not the window's. It is the round of confirmations, which waits for the slowest of 60 topics.

## Each change's gain

A storm of cheap reads (`0.02 --storm 100 --cold`) shows the threads. Its longest rule of a site took 512 ms, against 1,075. That build had the next three changes too.

A storm of long reads (`0.01 --national --storm 6`) shows the next three together. They were not timed apart, and this build called a panel late after 10 s.

| | Before | With them |
| --- | --: | --: |
| Panels that hung until their clients gave up | 76 | 9 |
| A panel's p99, s | 35.8 | 8.4 |
| A rule of the fleet: median; longest, s | 4.6; 14.5 | 3.2; 15.6 |
| A zone's or a device's rule, p99 | 1.7 | 1.0 |
| A site's rule, p99 | 0.39 | 0.29 |
| Panels refused in the cold start before the storm | 8 | 80 |

The last row is why it is now 15 s.

The replay's change was measured only in `AdmissionTest`, where 60 rules meet nodes that replay for 8 s. The longest wait in queues was 3.7 s before, 2.7 with the spare places, 1.4 with the turn given up, and 1.3 with both.
The places are for the half minute after a replay. At full size a wide read then took 0.8 s, so four places served five rules a second where eight or nine were due. The price is that a flood of instant queries has ten wide reads at once, and not four.

## The trial of slots

c2e00fcb9, removed by af63facb5, has eight slots for each node, urgency and width. Panels are refused after 5 s, and rules after 25. It ran in the storm of long reads, beside the windows with the first four changes.

| | Slots | Windows |
| --- | --: | --: |
| In the storm: panels refused, of 18,200 | about 8,100 | about 10,900 |
| A panel's p99, s | 5.1 | 10.1 |
| A rule of the fleet: median; longest | 0.62; 3.0 | 0.72; 3.6 |
| A zone's or a device's rule, p99 | 0.42 | 0.37 |
| A site's rule, p99 | 0.26 | 0.24 |
| Writes' p99 | 0.29 | 0.25 |
| In the cold start: a zone's or a device's rule, longest | **9.4** | 2.3 |
| Panels refused then | **298** | 51 |

Neither refused a write or failed a rule. Slots serve panels better in a storm, though the cluster with more scans open may just have taken more of the shared cores. **We kept the windows:**

- **A read's cost is unknown until it runs.** A zone's rule and the fleet's have one class, so the cheap one waits for a dear one's end. That is the 9.4 s.
- **A slot is held through waits that take no core,** for a replay or the store. That is the very fault that the last change mends, and slots would have it for all of the wait. Giving them up early brings back the node's word and a lane for what has left.
- **A burst is no longer answered whole.** Four of `AdmissionTest`'s 14 cases fail, that one among them.
- Bounds for each node [have failed before](overload.md#scans-behind-writes) to protect writes where 150 nodes share a machine. That was not run again.

The deadline's extension stays too. A client that has left ends its read anyway, and for one that waits it turns a failed rule into a late one.

## What stands in the way

A site's rule had a p99 of 240 to 290 ms in these storms, and 100 to 260 in most calm seconds around them.
With all changes (1c02ac17a), `0.02 --storm 50 --cold` asked for 1.6 times the panels that were served, for a minute. No write was refused, no rule failed, and a site's rule took 127 ms at most. Panels were calm within 5 s of its end.
That is one run, with 140 such rules. So **the 200 ms is met only for cheap reads on a slice,** and no storm ran at full size.
A board of the fleet can still wait 25 s in a storm, since one that is queued is not refused for its age. The first 2 s of a large storm fill the gateway's 1,536 threads, and that limit refuses panels without regard to their sender.
