# The store's calls, against the least

## The problem

On 41 machines the store was the first thing to run out, in the calm day and in [each recovery](recovery-on-a-tight-store.md). Nobody had counted what it was asked for.

`tools/bench/store-calls` counts each chore's calls by kind and key, and `tools/bench/day` does so with `STORE_DELAY`. All figures are single runs on a machine with a load of 80 to 160, so the counts hold and the times say little.
"Before" is 8e636a849, and "after" is b9bca7778.

## The calm day

```sh
STORE_DELAY=5 UP_OPTIONS="--deletion-delay 1m" tools/bench/day bin/skerry 0.04 --warmup 4m --duration 3m
```

| Calls a second, at 1.5 flushes and 0.4 moves | Before | After | What changed |
| --- | --: | --: | --- |
| Files and manifests | 2.92 | 3.04 | |
| Tables' segments | 0.44 | 0.62 | |
| Manifests' proofs | 1.46 | 1.52 | |
| Notes of checkpoints | 1.34 | 0.62 | About five of a topic's regions now take their turn to flush together, so one note covers them. It follows a checkpoint as soon as before |
| Cached results, stored | 1.81 | 1.68 | |
| Cached results, fetched | 0.43 | 0 | A move's target has them from the old leader |
| A move's manifest, table and files | 1.40 | 1.49 | |
| Sweeps | 4.98 | 1.00 | A node with many regions sweeps each every half hour, whatever the deletion delay. At the default delay this saves nothing |
| Deletions, and the holds before them | 1.19 | 1.22 | |
| Notes of progress, identities and settings | 2.96 | 2.95 | Most of these do not grow with the cluster |
| **All** | **18.9** | **14.1** | |

**That is a quarter fewer, and not the half that was wanted.** The least is about 5: files, manifests, tables and moves. What stands in the way is a guard or a feature in each case.

| Left | Why |
| --- | --- |
| The proof | It [cannot be merged](guards-off-the-path.md#a-checkpoint-waits-for-its-proof) with the manifest, whose loss it shows |
| Rarer notes | They would widen the time in which a fork, or a manifest that is lost with its proof, goes unseen |
| Results in the proof's object | It would save an eighth. They would have to be coded before their checkpoint is committed, and every flush would wait for 50 kB more. Not built |
| A self-check without its GET | A start with the same number and another token would go unseen |

The flushes themselves follow from `--topic-budget`, and its default makes a quarter as many as this shape's.

## Each chore

| | The least | Before | After |
| --- | --- | --- | --- |
| A flush | 2 puts | 3, and one for results | The same |
| A region's first flush, once in its life | 3 puts | 6 and a deletion | The same. The table's copy and the flag guard against a loss |
| A move, or a region's failover | Its manifest, table and recent files | Those, and the results | A move needs no results, if the old leader had any |
| A region's part in a purge | 2 listings and a manifest | 12.9 calls | 11.9 and 13.3 |
| A purge of 64 regions after splits | | Not done after 7,400 | [3,510](bugs/purge_after_splits_floods_store.md) |
| A restart of nine nodes with 240 regions | About 100 | 1,329 calls and 20 MB | 820 and 2 MB, of which 240 ask for results that never existed |

That restart took 29 and 29 s before, and 15 and 37 s after, which is the machine's noise. Its store had no limit.

## What a recovery no longer asks for

- **Manifests and tables that the node has.** When 16 or more regions fail over to a node at once, it opens them from its own copies, and asks the store only for those that it lacks. That is 24,000 calls fewer at the full shape.
  A slow store already led to the copies after half a second, but its calls were still made, and nobody looked at their answers. Now the sweep that follows a failover also looks for the manifest, and has another stored if it is gone. So a loss is noticed some minutes later, and is mended. A copy that is only damaged in the store is not noticed, as under any leader that keeps running.
- **Results that the node stored.** They are kept in its cache too.
- **Polls of the directory.** While a topic had no leader, each node listed the log nodes every second. Without a controller it listed those and fetched their records every two. By arithmetic that is 150 and 240 calls a second at the full shape, and a zone's loss there showed 151 listings a second.
  `NodeSearch` fetches only new starts, and doubles its rest while it finds none, up to an eighth of a second for each topic, or 8 s. So a large cluster may take 8 s to find a controller at a new address.
- **All replicas' listings before any election.** The guard against rollbacks reads just what it did. But one replica's reading is enough for an election, so a node reads a third of its topics at once, in an order that differs from its peers', and last those that have found a leader.
  In `MarkTurnsTest` 30 topics have leaders within 60 of the 90 listings, and did not before. Four at once, the first try, made a pair's restart on a slow store take 6.2 s, and `SlowStoreTest` allows 5.
- **All sweeps at once.** Minutes after a restart at the full shape they made 550 listings a second, and writes waited up to 4 s. A node now spreads a long queue over two or three deletion delays, which by arithmetic is about 33 a second at the default.
- **Second copies of queued reads.** An heir fetched up to 119 manifests for 80 regions. A read is no longer hedged while the store is answering the calls before it. The gain was not measured.

None of these ran alone at the full shape.

## A store that merges have filled

In minute 50 at the full shape, puts took seconds before any fault, and a zone's loss then failed wide rules for 135 s. Merges went on, since they gave way only to files that waited for a slot.
They are now also put off for 30 s after an empty put has taken 2 s, unless a region has very many files or a purge waits. So on a store that is always that slow, merges come late and chores of history wait. Only `StoreCallsTest` has shown this.

Just after that fault, many nodes' windows stood at 20 to 100 calls. We suspect that one slow machine of the store makes its calls look hung, since quick ones overtake them, and such calls shrink nothing. That is open.

## Not done

- **The backlog after an outage** is still paced only by the store and by `UploadWindow`, not by the cores. It could not be measured on these cores.
- **`UploadWindow`, `TableLoads` and `CacheWarmer` stay,** for [the same reasons](one-window.md#left-to-do). Only they bound the heap, and only they pace a simulated node.
- A start still makes about 25 calls in a row, and fetches `cluster/spec` three or four times.
- The simulator's `TIGHT_STORE` bounds the store's rate in any `CHAOS` run. The fault suite runs on a directory, and has no such store. Only scripts and `tools/bench/tight-zone` give real processes one.
