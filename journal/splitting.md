# Splitting regions

Splits by size, and the rewrite of all shared files, are [superseded](chores-of-old-regions.md).

## The problem

A cluster kept the regions that it was formatted with. With the default 24, a 25th storage node had
nothing to do, and a region that was too hot for one node had no cure. A split had to keep every
promise, copy nothing while writes wait, and work on what 0.3.0 stored.
[The manual](../docs/splitting.md) has the result.

## Options

Only the chosen design was built. The others were weighed by the states that they would add, so they
have no figures.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Who gets the halves | Two new ids, and the parent retires. An id then means one range for good, so an outdated route is incomplete but never wrong | The parent keeps a half. Every part and read would need a range version to check, and the parent's buffer and log would hold rows that it no longer owns |
| How ids are given | In order, 200 to a new topic. A topic's regions stay a fixed range, so no stored format of the log changed | Children stay in the parent's topic: the log's snapshots need a table of places, and topics never get added. Ids computed from the parent's, as in a heap: no table at all, but each level of a hot region doubles the gateway's flat arrays |
| Where splits are recorded | The cluster's settings, in the store. They outlive the log, and backups already carry them | The controller's stream, which a restore does not have. The price is that each batch of splits sends the whole list to every node |
| What ends the parent's writes | A checkpoint whose key ends in `.sealed`. A claim already returns the checkpoint | A log entry, which a new leader would not see, as it takes writes before it replays. The controller's order, which would put the controller on the path of safety. A flag in the log's state, which would save one of the pause's two commits, but changes three stored formats |
| When children take writes | At the seal. They log, and apply once they have the parent's last manifest, as after a failover | After the parent's last flush, which puts an upload in the pause |
| Parts in flight | The gateway divides them under their old numbers, and the children inherit the marks | Wait until the parent has answered all of them, which a dead gateway or leader would hold up |
| Shared files | A file in another region's folder is shared, and is filtered by range. It is garbage once no descendant's manifest names it | Counts of references, which are state to keep right through crashes. No second split before the rewrite, which makes growth from 24 to 1,008 regions wait for five rewrites of everything |
| How many regions | 2(*n* − 3) a node, up to 80 | 80 a node always, which would turn the default three-node cluster into 240 regions |

The choice that costs most is that reads of the range wait for the parent's last flush. The parent
flushes before it seals, so that one is small. That wait has not been measured.

## Measured

`SplitTest` with `-Dskerry.full`, on a 32-core virtual machine that other work kept overloaded. It
starts with the defaults, 24 regions on 3 storage nodes, and adds nodes to 6, 12 and 24, 30 s apart.
The load is 200,000 shuffled points/s over 300,000 series, with no retries. Both runs ended with 1,008
regions after 984 splits, with no client error and every point read back.

| Load average | Points | Pause: median | p99 | Worst | Clients' wait: median | p99 | Worst |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 83 to 105 | 22.2M | 13.4 ms | 111 ms | 140 ms | 28 ms | 251 ms | 946 ms |
| 47 to 92 | 21.1M | 10.9 ms | 45 ms | 80 ms | 15 ms | 101 ms | 558 ms |

The first run missed the target of 100 ms. Nothing in the pause changed between the two, and there has
been no run on a quiet machine. The pause is the leader's, from its last part to the seal's commit. A
client also waits for the notice and the resend. The clients' waits include the start of 21 JVMs.

## What the simulator found

| Finding | Change |
| --- | --- |
| A topic whose regions were all retired showed no sign of a rollback, served, and changed its members | Such a topic is dropped. Topic 0 cannot be, so an operator's flush now takes a snapshot of the controller |
| A retired region's manifests were deleted with its files. A log that was rolled back and forced on kept its entries for good | An empty last manifest stays. We had thought that nothing needs a retired region |
| The controller began a split while the log was held, and the new topic was born on the wrong disks | It has the log confirm first |
| One seed never ended, with 42M packets queued between gateways and storage nodes. On a lossy link each reconnection resent everything, and each reply could cause the next | The resend waits 20 ms |
| With all regions in one topic, the log dropped an append for its backlog, and the writer noticed only after a second | The log tells such writers to send again |
| A log node with an empty disk said that it was ready before it had read of an added topic, so a second disk was taken | It is ready only once it knows every topic that the store has members for |
| The balancer moved a held region before each of its trials had ended | It leaves a region on trial alone |

One hazard came from reading the code. A child logs parts before it has the parent's marks, and those
may have forgotten a gateway that was replaced. So a sealed parent forgets no marks, and does not tell
a replaced gateway of its children.

Of ten planted bugs, random faults caught eight within 89 seeds. `SealTrigger` was added to aim at the
seal. In 140 seeds it caught the ninth, a seal that ends with its leader, eight times. The tenth, a
sealed region that answers reads, was caught once, by chaos.

## The rules in 0.9.0

These add to [the manual](../docs/splitting.md).

At most 64 splits run at once, and none is ever undone. The parent flushes again until little comes in during one flush, so a region whose uploads lag is split only once they catch up.

Each child rewrites its part of the recent files.
[Settled files](../docs/files.md#compaction) stay shared until a merge, a purge or a third split, so a split does not rewrite the history.
