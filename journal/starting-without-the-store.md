# Starting without the store

## Problem

Each start took [an incarnation](node-identity.md) from the object store, and a gateway a generation too. So in an outage a node that crashed, or was evicted, stayed down.
On real processes 0.8.0 exited with 1 at each attempt, and every shuffled write failed until the store was back.

## Options

These were argued, and only the last was built.

| Option | Verdict |
| --- | --- |
| Commit the incarnation in the log, as [planned](formats-of-level-6.md#without-the-store) | There would be two chains of starts. Each start through the store, of any role, would first have to reach the log |
| Run as the last incarnation again | No peer would change, but two clones of a directory would be twins for good. Taking a new one later breaks every connection just as the store comes back, which looks like a death |
| Have peers take the newcomer for the node's newest | Its number might pass the one that the store gives out next, and shut that start out |
| **Run as the incarnation that it will ask for, which peers accept and do not remember** | Chosen. The existing rule, that a number at least as high with another token wins, then does all the fencing |

Storage nodes and gateways need no incarnation to be safe. The log's epochs fence the first, and generations the second. What an incarnation guards for them is the *store*.

## The danger is the store's return

A node that cannot reach its store cannot show that it is the cluster's. If it came back as a copy, the node would put files there and commit their checkpoints in the real log, which would then trim the only other copy.
So `DeferredStart` withholds the store until the node has recorded its incarnation and a controller has found that random token in its own store.

| Case | Outcome |
| --- | --- |
| An empty or copied directory, another address, `--store` or release | There is no `LastStart` to go by, so it waits or fails as before |
| A directory from before the node's latest start | Its number is taken, so peers refuse it. It ends when the store is back |
| The node is started elsewhere once the store is back | That start takes the number, and the other ends |
| The store answers 401, 403 or 404 | That is a mistake in the options, and the start fails. Otherwise a rolling change of credentials would leave a whole fleet without a store |
| No known controller answers | The whole cluster is down, and nothing is gained by starting |

The settings are not kept on the disk, though the plan had them there. The controller sends them, and a purge has one place fewer to reach.

## Generations

A generation that is used twice makes a region acknowledge new writes as repeats. The store's reservations guard against that after a forced recovery has taken the controller's stream back.
From level 6 a start through the store reserves 16 at once, and a start without it takes the next of those. That had seemed unsound, since storage nodes read the reservations to find the newest gateway. They now [ask the controller](leading-without-the-store.md).
The price is a second byte for the generation in each entry, from a gateway's eighth start.

## Why log nodes and controllers still need the store

For a log node the incarnation is what makes it safe. Two processes with one id make two majorities, and peers learn of the newer one from the store, which an empty or old disk cannot make them forget. A start that peers do not remember fences nobody.
A replica also takes its members from the store, and checks its disk against the progress noted there. With an old disk and old members it could vote in a configuration that is gone.

It could come back as a learner, which needs neither. But a learner helps only once it is promoted, and that is a change of members, which the store must record. So a topic outlasts one log node's loss in an outage, and not two.
A controller needs the snapshot of its state, which is in the store. A standby that runs has it, and takes over.

## What went wrong

- **The first 42 seeds proved less than they seemed to.** The simulated store has no `cluster/spec`, so no deferred start ever completed, and all but two seeds passed with those nodes set aside. The scenario now fails if one is left.
- **A start without the store could reuse a generation.** We had argued that a forced recovery replaces every process that would let such a start in, so that the stream cannot have gone back. But a start after the recovery meets the new processes before it has reserved its block. If the store left just then, the next start took a generation from the old block, and 5 of 26 acknowledged points were dropped as repeats.
  `LastStart` now has the gateway's generation, and the controller goes on in a block only if its stream has got that far. `forced_recovery_reuses_generation` has the case.
- **The controller took such nodes' regions away when the store came back.** Their probes still failed while the others' passed. Probes now pass the gate, so an hour's backlog stays where it is.

## Results

On real processes with MinIO, on a machine with over twice as much load as cores, a gateway was ready 3.7 s after it was killed. A storage node rejoined about a second after it had found the store away.
The simulator catches `deferred-start-trusts-store` and `deferred-start-reuses-generation`.

## The rules in 0.9.0

These add to [the manual](../docs/storage.md).

| Fault | Writes | Reads |
| --- | --- | --- |
| A storage node dies, and its regions have followers | Go on | Go on. Followers keep the manifest, the table and the newest files on their disks, and new ones get those from the leader |
| The same without followers | Go on | Fail until the store or that node is back, with an error that names the store. After the first 15 s that takes 3 s. Its regions show as `logging` |
| A storage node stalls, or restarts on its own directory | Go on | Go on once it has replayed. After a power loss its cache may lack the last half minute's files |
| A storage node is drained, and its regions have no followers | Go on | Go on, since the drain waits for the store. SIGTERM waits for only 30 s |
| A gateway restarts on its own directory | Go on, for 15 starts in a row | Go on |
| A split is at its last step | Go on | Fail for that region until the store is back |

A node restarts without the store only at the same address, with the same `--store`, and while a controller that it knows is running. An empty, old or copied directory needs the store, as do log nodes and controllers.
Such a node uses the store again once a controller has seen that it is the cluster's. Otherwise it exits with 1, and its next start is an ordinary one.
