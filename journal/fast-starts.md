Superseded in part: [training now compiles more, and a crowded machine inlines still less](jit-and-heaps.md).

# Nodes that are fast soon after they start

## The problem

Each node compiles the same code for itself, for 7 to 10 CPU-seconds. When 150 start on 32 cores under the day's load, the cores are full for a minute, and writes fall up to 69 s behind.
The optimizing compiler ran at a tenth of the loops' priority, and on full cores got a hundredth of one, so it looked as if the code would never warm.

**Method.** [The day](the-day.md) on a slice of 12 storage nodes, with the whole cluster and the generator on three cores, which is about the full shape's share. Two variants ran at once on different cores,
of a busy machine. Each run began cold at the full rate. The code was that of 3fdfc6d6, before reads had any admission, but for the last table.

```sh
taskset -c 0-2 tools/bench/day bin/skerry 0.08 --warmup 0s --duration 60s
taskset -c 0-2 tools/bench/day bin/skerry 0.08 --incident --warmup 45s --duration 20s
```

## Each change by itself

The day. The cores are full until the compilers are done.

| Cache | Compiler's nice value | Inlining | Ready after, s | Longest write, s | Cores are full until, s |
| --- | --: | --- | --- | --- | --- |
| No | 10 | Usual | 21, 22, 22 | 16, 22, 17 | Past 60 |
| No | 0 | Usual | 26, 22, 27 | 30, 35, 31, and 80 failovers in two runs | Past 60 |
| Yes | 10 | Usual | 13, 12, 12 | 9.3, 10.4, 8.0 | Past 60 |
| Yes | 5 | Usual | 12, 16 | 17, 11 | Past 60 |
| Yes | 0 | Usual | 14, 20, 16 | 26, 20, 23 | 50, 45, 50 |
| **Yes** | **10** | **Less** | | **6.9, 8.6** | **35, 35** |
| Yes | 0 | Less | | 13, 14 | 25, 25 |

The incident, whose reads begin when the write path is warm. The first two rows are one run each.

| Cache | Nice | Inlining | Writes' p99 in the worst 5 s | From 45 s after the first read |
| --- | --: | --- | --- | --- |
| No | 10 | Usual | 3.9 s | 575 ms |
| No | 0 | Usual | 21 s | 20 s |
| Yes | 10 | Usual | 1.2, 0.8 s | 147, 86 ms |
| Yes | 5 | Usual | 0.5, 0.6 s | 148, 94 ms |
| Yes | 0 | Usual | 0.9, 1.1 s | 70, 73 ms |
| **Yes** | **10** | **Less** | **1.3, 1.0 s** | **92, 89 ms** |
| Yes | 0 | Less | 2.7, 1.8 s | 80, 90 ms |

**The cache halves the longest wait and nearly halves the time to start.** It does not shorten the compiling, since it holds profiles and no compiled code.
It costs 0.4 GiB over 18 processes, counting its shared pages in each, and takes the package to 94 MB, about half of it caches.

**Normal priority for the compiler makes a start worse** (`991dbfb8`, removed by `3ea6a973`). Twelve compilers then take the cores from loops that are already behind. They finish 10 s or more sooner,
but the longest wait is about twice as long in every run of the day. Its one gain was late in the incident, and less inlining gives most of that too. So the compiler still gives way.

**What ends its starvation is less work.** `-XX:FreqInlineSize=100` about halves it. The rows above set it for every role. As kept, it is only for a machine with more storage nodes than cores, and not for gateways, whose parsers are hot.
That form ran for 150 s on 53fac8c3's code, with the cache:

| Inlining | Cores are full until, s | Writes' p99 in the worst 5 s | M points per CPU-second in seconds 120 to 150 |
| --- | --- | --- | --- |
| Usual | 55, 60, 60 | 4.0, 3.6, 3.9 s | 0.203, 0.192, 0.197 |
| Less | 35, 35, 30 | 4.9, 4.8, 3.4 s | 0.197, 0.200, 0.199 |

It costs nothing that these runs can show. [Earlier runs](jvm-footprint.md#compilers) saw 2% more in the loop, so a node with cores to spare keeps the usual inlining. This change has not run by itself at the full shape.

## Keeping a cache from doing harm

**JDK 25.0.3 does not notice that a jar has changed.** A jar of one class was cached and then replaced by another, and the JVM went on running the old class without a word. After an upgrade in place, a node would have run a mixture of two releases.
Damage is not safe either. With `-XX:+VerifySharedSpaces` the JVM passed over a cache with random bytes among its classes, but refused to start with them among its archived objects.

So the JVM is never left to judge. A cache's name has a checksum of the JVM's version, of every jar and of the cache itself, and a node is given only a file whose name is right.
The commands in `cluster.json` name no cache, since they may be run after a rebuild. A node that is started again from one is therefore cold.

**Nor does it look at the processor.** A cache holds some 660 adapters between compiled and interpreted code, as machine code. With caches from a machine with AVX-512, four of six log nodes on machines without it died of `SIGILL` in an adapter, about 40 s after their start.
Nodes now run with `-XX:-AOTAdapterCaching`. On the same machines, with the same caches, none then died in five minutes of load. What it costs a start was not measured.

With ZGC, without compressed references or without compact headers, the JVM logs an error and runs without the cache. Heaps of 24 MiB and `--small` use it.

## When to train

Training runs 15 s of the day on three storage nodes, with a flush every 4 s, and takes 32 s in all on six cores. Each role gets its own cache, because a profile is of one process.

| Option | Why not |
| --- | --- |
| In every build | It triples a quick build |
| In the background, at the first start | A second cluster competes with the first just when that is cold, and tests would start many |
| From real nodes, as they stop | A node that is killed leaves none, and the program's folder is seldom writable |
| Commit the caches | They fit one JDK build and one set of jars |

A full build trains, for the package. A checkout that the launcher built trains before its first `up` or node, and not before the demo. The package has no JDK, so its caches fit only the JDK build that made it. With another, the node says so, and `skerry train` mends it.

## Wrong guesses

- **That the compiler's low priority was a cause of the collapse.** It was a defence.
- **That the cache is not worth having,** as [an earlier trial](jvm-footprint.md#the-ahead-of-time-cache) found. That one counted CPU time, of which it saves little. What it saves comes in the first seconds, when a backlog forms.

## The rules in 0.9.0

These add to [the manual](../docs/deploying.md).

A large cluster under `skerry up` also compiles the cached code before it is ready, which takes about 7 CPU-seconds for each storage node. If there are more storage nodes than cores, their scans and merges share a third of the cores, on which scans take turns, and their compilers another third.

A starting gateway opens its port when it is ready, or after 10 s. It is ready once every region has a leader. If some regions never open, it gets ready without them after up to 5 minutes with no progress, and requests that need them get 503.

`skerry train` takes four cores for half a minute. If no other node can take a stopping storage node's regions, it serves them for all of its 30 s, and logs why.
