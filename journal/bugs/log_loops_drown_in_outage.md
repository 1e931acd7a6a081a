# A store outage of three minutes stopped the writes of a full cluster

**Found by** [the day at full size](../the-day-through-its-faults.md), on 8e636a849. 0.9.0 has the same code. Its outage at that size lasted 80 s, and the national day had 960 regions.

**How it showed.** The object store was cut off for 240 s. From the 90th second writes waited for seconds, and from the 220th the cluster took a tenth of its 5M points/s. That went on for 40 s after the store's return, with 490 writes refused a second. Nothing was lost.
The log nodes' loops went from 1.8 cores to 3.2 and then 5.5, and leaders lost their quorums.

**Cause.** Nothing can flush, so each segment past the budget stays, with an extent of each of a node's 4,000 regions. `Trimmer.pinnedBy` walked every such extent of every topic, for each of the node's 20 topics, for each status and each round of requests to flush. That was about two fifths of the busiest loop in a profile that was taken while the backlog drained.
`movePinnedEntries` summed them all at each tick and after each move, and listed those of every sparse file in order to move two.

**Fix.** An extent is counted once, when its file is first found overdue. It then keeps its file's and its region's sums up to date. Naming a topic's regions costs a look at each region, and a move lists one file's extents. It costs eight bytes an extent.

With that, the cluster took its full rate through the same outage, and the loops took 2.6 cores. But a slow store then let regions flush only one by one, so the others' entries went to thousands of side files. Each move trimmed again, with five looks at every file, and the loops took 4.1 cores.
A move now only starts the next. That second step has no test of its own. On other machines, with a sound store, the loops then took 1.4 cores late in the same outage, against 1.1 to 1.3 when calm.

**Tried in vain.** A test of the CPU time of idle ticks differed only twofold, since with tiny budgets the files outnumber the regions. One of their allocation was swamped by the scrub.

**Test.** `BacklogCostTest`. `TrimTest` checks the order of the regions.

**Left.** Merges leave overdue files alone, so the index still grows through an outage, by an extent for each region and segment. Several chores still look at each file.
