# Balancing without ping-pong, and without looking at every region

## The problem

The busiest node should come within 15% of the mean in two minutes, on traffic where a few regions are a hundred
times hotter than the rest, and then everything should stand still. The controller must not do work for each of
80,000 regions each second.

## Decisions

Only the chosen side of each was built.

- **Totals are pushed, and regions are pulled.** A heartbeat carries a node's total. Only when totals are uneven
  for 3 s does the controller ask the heavy nodes for their regions. Reporting each region when it changes by a
  quarter was the alternative, but meters that report on the clock would all change at once. A calm second at
  1,000 nodes costs no look at any region.
- **Rates are smoothed on the node, with bytes and seconds decaying alike.** A plain moving average starts from
  zero, so a region that has just arrived would look cold for 15 s and its node would be given more.
- **A move must narrow its two nodes' gap by a fifth.** That lowers the sum of squared loads, so under steady load
  no placement can recur. It also settles the hot region with no rule of its own: it fits nowhere, so its
  neighbours leave.
- **Start at 110%, and stop near 103%.** With each region's rate drawn anew every second between nothing and twice
  its mean, five simulated minutes caused no move.
- **The cooldown is 30 s, and applies to operators' moves too.** Five minutes would respect an operator more, but
  a skew made by hand would then outlast the two minutes.
- **Buffer pressure is a weight of its own.** A region that is being slowed writes less, so by rate alone its node
  looks lighter just when it should lose neighbours.

On real processes, 480 regions that all began on one of six nodes were within 15% after 38 s, and a later minute
saw no move.

## A wrong first version

Log replicas were evened out by first picking the voter to leave, the one on the fullest node, and then its
successor. With three equally full nodes in three zones and a new node in zone *b*, it picked the voter in zone
*a*, found that the swap would cost a zone, and did nothing for ever. It now tries each voter in turn.

## One run that did not even out

At 815751a, the first full-size run with three added nodes did not come within 15% in its two minutes. A
script deleted its logs before they were read. Eight more runs of the same build all took 14.6 to 15.4 s, and one
before the moves were paced had taken 14.4. One guess is that an added node never started: the test takes
its ports from the kernel's range for outgoing connections, and waits for nine nodes without looking whether
they run. That is only a guess, and a fault of the balancer is not ruled out. The test now says how many of
the added nodes are running when it fails.

Twenty more runs at a6dc008, two at a time on eight cores and with their logs kept, all took 14.7 to 20.7 s. So it has
happened once in 29, and is still unexplained.

The guess was then measured, and is wrong as it stood. Linux gave the test odd ports only (7,055 different ones),
and none of 3,000 outgoing connections took one of those. A port could be lost another way: six picks in a row
held the same port twice in 95 of 50,000 trials. That would stop one added node in 500 runs, which is too rare
to be a good explanation of 1 in 29. Tests now take their ports from held blocks, as `skerry up` does.

No fault of the balancer was found either. A simulation of the same shape, with the nodes arriving seconds apart and
a storage node or the controller stalled for up to 2.5 s after each, was even within a minute on all of 500 seeds.
Eleven more real runs took 14.2 to 18.4 s. At small size, 4 runs of 11 took about 31 s and the rest 8 or 9, which
looks like a wait for the cooldown and was not looked into. The cause of the one failure is still unknown. The test
now stops as soon as an added node exits, and prints the nodes, the last moves, the writers' answers and the logs' warnings.

## One move for five

At 150 nodes, 12,000 regions and ten random moves a second, 0.3.0 made 13,900 moves of its own beside 6,500.
`ChurnTest` at full size shows the same in simulation. Regions' rates are log-normal, with the spread given.

| Spread | Balancer | Its moves, beside 6,500 | Busiest node at worst, and afterwards | Topics a node |
| --- | --- | --: | --: | --: |
| 0 | 0.3.0 | 7,846 | 1.11, 1.06 | 3.0 |
| 1 | 0.3.0 | 9,014 | 1.22, 1.08 | 3.0 |
| 1.5 | 0.3.0 | 8,813 | 1.67, 1.08 | 3.0 |
| 0 | 107816b | 373 | 1.13, 1.10 | 25.5 |
| 1 | 107816b | 240 | 1.20, 1.10 | 26.5 |
| 1.5 | 107816b | 544 | 1.43, 1.10 | 26.6 |

Three things changed together, and were not measured apart. Regrouping by topic is gone: it costs one move back for
each random move, so no form of it fits in one for five. The price is the last column, which the write path has to bear.
A round mends only the nodes that have themselves been uneven for 4 s, where any one node used to set off a round over
all. And while operators are moving regions the balancer has a ration of one in ten.

Two older faults came to light.

- **Two large regions on one node stayed there for good.** The first run with a spread of 1.5 ended at 1.17: a node
  had shed all but two regions, of 1.8 and 3.8 MB/s, and neither fitted any gap. The smaller now goes to a node with at
  least eight times as many regions, which then sheds small ones. That gave the 1.10 above.
- **A moved region forgot its rate.** On real processes, a node that was filled just after the load stopped ended up
  with 16 of 24 regions. Its new regions measured nothing, while the others' rates were still decaying. In simulation
  that took 76 moves where 16 are needed. A balancing move now carries the rate along, and it takes 15 to 17.

Neither explains the one run above that did not even out, whose load was steady and whose regions were small.

## Steady cost

With three idle storage nodes, the controller of 0.3.0 used 15.9 ms of CPU a second with 24 regions and 16.2 with 12,000,
and a storage node 6.2 and 6.7 (one run each). So little followed the region count. What did was the load meter, which
read every region each second, and the surveys for regrouping. The meter now reads at most 256 a second, in turn.

## Memory beside write rate

Growing from 3 to 6 nodes left them with 8, 11, 1, 1, 5 and 10 regions, and shrinking left 18, 17 and 1. By write rate that was
right, since a hot region is a node's whole share. But the other nodes held all the series. Only the last option was built.

| Option | Why not, or why |
| --- | --- |
| A fixed weight for each region | It makes rates uneven even where memory is even already |
| Add the buffer's size to the weight | Each flush would make a node look light |
| **A second goal, from each region's largest recent buffer** | Chosen (ccd6b8e). The peak outlasts flushes and travels with a move. A move for one goal may not leave the other goal the more uneven |

In `BalanceTest`'s model of the shrinking, each of the three nodes now has 5 to 16 regions. The first version got stuck where a perfect
answer existed: a node with only large, quiet regions gave them up until it was at the limit for memory, and could then
take nothing, so the others stayed at 1.2 times the mean rate. A node now always takes regions that are far leaner than its own.

## Chasing chance

At the full shape the balancer made 2,500 to 3,500 moves of its own. Its log showed that nearly all were planned in the 80 s in which the benchmark loads the earlier hour, in rounds of up to 1,024.
That load comes in requests of 20,000 points, under two a second for each node. Chance alone then spreads the nodes' rates by a seventh, and the band is a tenth.

A node now counts as uneven only beyond four standard deviations of the median node's share. The controller takes those from how each share's change differs from the last, which a trend does not add to, so no message changed.
A longer wait for every node was not built, since it would also put off the mending of a real skew. While most nodes are short of CPU, only urgent moves are made.

In `BalanceTest`'s model of such a load, 121 moves became fewer than 30. Two things were wrong in the first version (f72d37ec):

- **It took added nodes and moves for jitter,** and so filled new nodes too slowly on some seeds. Seconds with such a step no longer count, and 100 seeds pass.
- **It forgot the jitter when traffic stopped,** though the shares keep what chance made of them.

With that version, six runs of the full shape still made 618 to 1,887 moves, most beside an overload or after failovers. The two mends were not run at that size.

## Moves that do not pay

On the 150-node day the balancer made 1,102 moves in one run. A slice showed that the live traffic has a real skew, since a third of the nodes have a substation of half a node's share. But the ration allows only about a hundred moves beside the benchmark's own.
`ChurnTest` now has a model of the day, in which most moves came before that: in the minute of back-fill, and in the rest after it.

| One seed, 150 nodes | Back-fill | Rest | Live, beside about 1,150 asked for |
| --- | --: | --: | --: |
| Before | 1,371 | 815 | 191 |
| With the three rules below | 177 | 90 | 162 |

On real processes the whole day then made 111 moves, and the one of twelve nodes 53 in place of 100, in one run each. The rules were not measured apart.
The price is time: in one run on busy cores an added node was within 15% after 58 s, where earlier runs took 8 to 31. In the model the busiest node ends near 1.5 times the mean, against 1.27, while the ration lasts.

- **Memory is evened out only for a node that needs a quarter of its buffer.** It used to count from a 128th, with no guard against chance.
- **A small difference must last.** A node is mended once its distance from the mean has come to 16 MiB, which costs about as much CPU as a few moves, or after 45 s. One outside 50 to 150% still waits 4 s.
- **Nothing counts while traffic fades.** The shares then only show what it was.

Not mending a mild skew on a lightly loaded node at all would save the last moves too. But the manual and three tests promise 15% at any load, and the cost is paid once.

**A wrong guess:** that memory's moves were all waste. Without them a returning zone was filled with 142 large regions of any zone, and 75% of regions were at home in place of 93%. So a node with under half the mean memory is still filled.

## Beside a hot site

With one site at most of the writes, every other node was under the mean. So none had to give, and added nodes stayed empty. The mean now leaves out each region that is more than a node's share, together with its node, largest first.
The controller knows a node's busiest region from its surveys, and a node with such a region is always surveyed.

Load now includes reads. Scans charge each region the work that they already count, in points, and a point counts as a byte of writes. That rate is an estimate, and was not calibrated.
Scans' time was the alternative, but it follows the compiler and the neighbours more than the region. Splits still follow writes alone.

## The rules in 0.7.0

Regions are first placed once no storage node has arrived for 0.5 s, plus 1 s for each 2,000 regions,
up to 10 s. Each node gets one run of consecutive regions, so it writes to few topics. Nodes that
join in the next two minutes get an even share, even with `--balance off`. Followers go to another
zone than their leader where there is one.

Each topic has a *home zone*, and zones get topics by their share of the storage nodes. The first placement, drains, balancing and
moves that name no target prefer a region's home zone. Failovers do not, and no region moves just to go home. A topic is led in a zone
once 70% of its regions are, and until that falls under 60%. This saves [traffic between zones](../docs/sizing.md#traffic-between-zones).

Load is bytes written a second, smoothed over about 15 s. A region's surge to over twice its rate and 64 KiB/s counts only after 10 s
without a break, or once such surges add up to 30 s with no calm of 70 s between them. So a site's backlog moves nothing. An idle cluster is evened out by count. A node's memory is
the sum of the largest buffers that its regions have had, which fade over about an hour.

| Rule | Value |
| --- | --- |
| A node is brought to within 3% of the mean | Once it has been over 110% or under 75% for 4 s |
| A node gives up regions for memory | While it needs over 120% of the mean. Where memory and load pull apart, both end about equally uneven |
| Within 10 s of an operator's move | One move for each ten asked for, except for a node that is nearly empty, or outside 50 to 150% for 30 s |
| A region that has moved, for any reason, stays | 30 s (`--move-cooldown`) |
| A hot region | Stays, and its neighbours leave. One that holds a third of a write buffer adds half the mean load to its node for 5 minutes |
| Moves to balance | 2 in and 2 out for each node, and 64 in all. Each second starts 20, or one for each 8 storage nodes, or a twentieth of the round, whichever is most |
| Moves to drain | 16 out of the node, and 8 into each target |
| A move is aborted | When its target goes down or is sick or slow, declines for lack of room, or has not taken over in 60 s |

A log replica moves when its node is drained or has been down for 30 s (`--replace-log-after`), when
that puts its topic in more zones, or when its node has two replicas more than another that keeps the
zones. A node copies up to 4 topics at once for a repair, and 1 otherwise. A repair accepts two
replicas in one zone if there is no better node.

A log node with under two disk reserves free is chosen last, for repairs and for new topics, and gets no replica just to even out.
If it has been that full for `--replace-log-after` and does not vote yet, a spare with room takes its place.

## The rules in 0.9.0

These add to [the manual](../docs/controller.md#placement-and-balancing).

The balancer evens out load, which is the bytes written and the points read each second. It acts on a node that stays over 110% or under 75% of the mean: after 4 s if the difference is large, and after up to 45 s if it is small.
It ignores short bursts, and differences that chance explains, as in a back-fill. It evens out memory too, once a node needs a quarter of its write buffer. While the cluster is overloaded it mends only nodes that are far from the mean.

As few log nodes lead as can, which saves messages. All of them lead once they journal over 16 MiB/s each, and one has had a full link or a half-busy loop for a minute, unless most nodes are short of CPU. That lasts until the rate has halved.
