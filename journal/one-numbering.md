# One numbering, from the gateway to the log

## The problem

A key had three numbers. A gateway gave its own, a leader translated those, and the log and the buffer had the table's. A gateway's ended at every move, so with ten moves a second it never stopped spelling keys out.
On the day's 12 nodes, storage loops spent 0.30 cores on finding keys that their tables already had, and 0.05 on fetching translations. An earlier profile had 0.19 more on the gateways' loops.

## How it works

A part spells out the texts whose numbers the gateway lacks, and asks for them. The leader answers with its table's numbers. Later parts use those, and they go into the log as they are.

| Question | Answer |
| --- | --- |
| Whose numbers does a part use? | It names the leader's numbering, whose id no other epoch or table has. Any other leader says wait |
| What happens at a move? | The gateway spells that region's keys out for a tick or two, and says which *prefix* of the table it knows: the table's id, a count and a checksum. If the new leader's table begins so, all old numbers hold again |
| And if not? | The region gets a new stamp in the gateway, which ends all its entries at once |
| How does an answer find its entry? | The request has 18 bytes for each text, which the answer repeats. The gateway remembers nothing of what it asked |

**A prefix is known by its content.** [The plan](formats-of-level-6.md#numbers-that-gateways-keep) was to trust a table's id, to tell only committed numbers, and to have every recovery, restore and purge start a new table.
That makes three rules, in code far from here, and any later way of losing an entry would need a fourth. The table already had a running checksum, and its step can be undone, so a leader computes the checksum of any recent prefix by reading its last texts backwards.
Then no rule is needed. A leader answers at once, since a definition that is never committed leaves a prefix that no later table has. It reads back 16,384 texts at most, and a gateway that is further behind learns its keys again.

**Answers wait for the next reply,** which is half a second away at most, unless the gateway has no usable numbers for the region or 64 texts have gathered. By arithmetic, a reply to each frame with a new key could cost half a core on 150 nodes.

| Other options | Why not |
| --- | --- |
| The first part after a move uses the old numbers, with its prefix | It saves a tick of one region's keys. But a leader that is still replaying must refuse it, which adds 20 ms to the pause |
| A gateway that starts fetches the tables | It would need every key's text, to hash it. Spelling each key once costs the same |
| The gateway keeps a list of what it asked | One more bounded structure, with lost and repeated answers to handle |
| Provisional numbers are told too | They would replace the gateway's numbers of the table, which is about to come back |

None of those was built.

## The upgrade

It needs no format level, since 0.8.0 skips the new fields. A new gateway gets no answers from an old storage node, and so spells everything out for it.

An old gateway goes on with numbers of its own, which `OldGatewayNumbers` translates. The first form told it to spell everything out, and had no such class. But that takes its loop about 650 ns a row, and gateways are upgraded last, so a busy one would have refused writes for the whole upgrade.

## What it costs

- A spelled text takes 18 more bytes each way, and a part's head about 4 more.
- A leader that does not know its table gets every key spelled, as after a failover until it has replayed. It used to get each once.
- A new key is spelled until the answer comes, and not once.

The gain at moves was not measured by itself. [The gateway's cost for a sample](cost-of-a-sample.md) has the rest.

## Checks

The bugs were planted after the mechanism was written.

| Planted bug | Caught by the simulator |
| --- | --- |
| `numbers-outlive-table`: a gateway keeps its numbers after an erasure | At the first seed of its scenario, by a point in a series that nobody wrote it to |
| `child-takes-parents-numbers` | At the first seed of its scenario |
| `numbers-outlive-numbering`: rows that were packed before a new table | Seed 11 |
| `leader-takes-any-numbers` | Seed 42 |
| `numbers-outlive-lost-entries`: a leader confirms a prefix by the table's id alone | Seed 19, in chaos. 43 seeds of each of the three scenarios of rolled-back logs missed it |

A subtler form of the last, which compares the count and not the checksum, passed 400 seeds. It needs another gateway's new keys to come first. Only unit tests cover that.

A restore makes a new cluster with new gateways, so no number can meet it. `GatewayNumbersTest` holds a leader to each field of a prefix, and `PackingTest` holds a gateway to a table that lost its last texts and gave their numbers to others.
