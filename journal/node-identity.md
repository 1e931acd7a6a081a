# Telling processes apart

## The problem

Up to 0.3.0 a node was its `--id`, and a cluster was its id and secret. A copy has all three. Each
case was run on real processes, on 0.3.0 and then on the change:

| Case | 0.3.0 | Now |
| --- | --- | --- |
| A copy of the store and directories is started beside the restarted original, its log nodes last | One cluster: each side shows the other's points | Each shows its own |
| `l2` is paused and started again elsewhere. `l3` is paused and misses writes. `l1` dies, the new `l2` pauses, and the old `l2` and `l3` wake | All three points written meanwhile are lost for good | The old `l2` ends, reads get 503 until a peer returns, and all points are there |
| Second controllers run for 3 s under the used ids | A restarted gateway is not ready after 20 s | They are refused at start |

## The choice

Each start takes a numbered incarnation with a random token from the store, by put-if-absent. The
number orders twins. The token is needed because a copy of the store hands out the same numbers.
`IdentityCheck` decides whom a process talks to, and the network asks it once for each connection.

The alternatives below were argued, and not built.

| Question | Options | Why |
| --- | --- | --- |
| Where to check | In each protocol's messages; **in the handshake** | One check covers four roles and every later protocol. Messages do not grow. It costs half a round trip for each connection and one map look-up for each frame |
| What to check against | The store, for each pair; let all in during an outage; **the store, unless the two have a peer in common** | The first makes a read for each pair of 1,000 nodes, and stops failovers in a store outage. The second merges a copy during one. Sharing a store is transitive, so any controller or log node that both have met can vouch |
| Who checks | The one that is dialled; **both** | A process that ran when the copy was made is in both stores. Only it can tell that the other is foreign |
| How a log replica remembers a twin | A record in each peer's journal; **the store** | A replica reads the store before it acts on any membership, so it already has a durable record that an empty disk cannot lose. The order matters: memberships first, then incarnations |
| Who keeps an id | Always the newest; **the one that answers, else the newest** | With the first, a mistyped `--id` ends a healthy node. The 2 s greeting is only a courtesy, and safety does not depend on it |
| What a replaced process does | Take the id back; **end** | Two live processes would take turns for ever |

A node's directory also notes its last incarnation. Without that, the log directory of a copy that
had run could be started on the original's store, where its higher term would win a recovery.

## What went wrong

The first run on real processes left a twin unready for two minutes, although 300 simulator seeds
had passed. The paused node had been demoted. A learner asks nobody anything as it recovers, so its
leader never learnt the new address. A learner with no leader now greets its peers.

## Planted bugs

| Bug | Seeds that fail, of 200 |
| --- | --: |
| `twin-not-fenced` | 25 |
| `copy-accepted` | 38 |
| `twin-never-ends` | 10 |

## What is left

- A copy of a *running* cluster cannot start while the original's processes answer, since it looks
  just like a twin. `restore` makes a cluster with a new id.
- Two voters of one topic that are cloned and replaced together still accept each other until one
  of them reads the store or reaches a third node. That is two old disks at once.
- A directory is checked against its node's last 16 starts. One that is older passes as an old disk.
- The store reads of a start were not measured at 1,000 nodes.

## The rules in 0.9.0

These add to [the manual](../docs/deploying.md).

An `--id` has up to 63 letters, digits, `.`, `-` or `_`. Each start of a node is recorded in the store, and nodes talk only to the newest start.

- A second process with the `--id` of a running node is refused. So is an id that another role has had.
- If the first process is only paused or unreachable, the new one takes over, and the old one exits when it returns.
- A `--dir` that last ran on another copy of the store is refused. A copied cluster and its original refuse each other's connections.
