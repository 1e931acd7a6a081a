The level stands. [Which releases run together, and how nodes learn of a finalize](old-releases.md) supersedes the rest.

# Rolling upgrades: a format level in the object store

## The problem

With [fields that old nodes skip](message-codec.md), two releases can talk. They also share stored
state: a region moves from a new node to an old one, which must read its manifest, and a log command
reaches every replica's disk. So a new release must go on writing the old formats until every node can
read the new ones, and until the operator is sure not to go back.

## Options

| Option | Verdict |
| --- | --- |
| Switch by itself once every node is new | The last node's restart would end the chance to roll back, just when the release is first judged whole |
| A level in the controller's state, or a cluster setting | A log node must know the level before it opens its disk, and there may be no controller. A node that starts during a raise is not yet on the controller's list |
| **A level in the object store, raised by a command** | Chosen. Every node already needs the store to start |

These were argued, not built.

## The race

An old node may start, as a rollback, while the level is being raised. Each side writes and then reads
what the other writes: the node its levels and then the chain of steps, the raise a proposal and then
the nodes. One of them sees the other.

A first sketch had the raise delete its proposal on failure. A raise that died would then have kept
old nodes out for good, and clearing someone else's proposal is unsafe while its owner may still commit.
So proposal, commit and withdrawal are all steps of one put-if-absent chain. The old node withdraws
by taking the number that the commit needs. `FormatLevelTest` runs each side between every two store
calls of the other.

A node's level is in its key, so checking 1,000 nodes is one listing. Nodes poll for the level only
while theirs is above it, so outside an upgrade it costs nothing.

One gap is known. `forget` removes a node's record, so an old node that starts in the very moment
when it is forgotten can be missed by a later raise. It would then fail on the first new format that
it met, naming the version.

## The run

`RollingUpgradeTest -Dskerry.full` at 88ecaf1: 3 log nodes, 6 storage nodes, 2 controllers, 2 gateways,
600 regions with followers, and 1M shuffled series at 500k points/s with no retries. The next release
adds a field to every message between log replicas, and a manifest version. It had six cores of a
32-core machine whose load was 57 to 94, so the times show only that it finishes.

| Step | Took | Longest pause of a recorded writer |
| --- | --: | --: |
| One log node, storage node and controller | 81 s | 2.9 s |
| One gateway | 19 s | 2.6 s |
| Flush while mixed | 27 s | 4.2 s |
| Kill the new storage node | 16 s | 0.4 s |
| Roll back the gateway; the other three | 11 s; 33 s | 1.8 s; 0.5 s |
| All log nodes; storage nodes | 50 s; 179 s | 0.4 s; 0.7 s |
| Controllers; gateways | 19 s; 19 s | 0.3 s; 1.8 s |
| Finalize | 0.5 s | 0.1 s |

All 24,045 requests of the load up to there got 204; its client tries the other gateway when one
refuses to connect. After a closing full stop, 250.9M points read back right and every promise held.
No manifest had the new version before the level rose, and afterwards the old release refused to start.

At the small size, restarting the gateways took 35 to 38 s instead of 8. We suspected a stuck request.
The gateway's sockets showed a load that took turns over a large pool of connections, ten a second: a
stopping gateway closes each after its next answer, and idle ones only after a quiet second, which
never came. That is safe and ends after 30 s, so the gateway was left alone and the small load has 16.
