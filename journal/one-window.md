# One window of calls to the store

## The problem

Each kind of job decided alone how many calls it had out, so an heir had about 200. On a store that served 15 a second, the queue passed the time-out of 15 s. Hedges and retries then made five calls of one, and the store never caught up.
On a store that answered 429, prefetches won as often as the manifests that rules waited for. On 41 machines, a zone's loss failed wide reads for 70 s, and a restart refused writes for 365 s.

## The design

Every attempt of `S3Calls` takes a turn in the process's `CallWindow`, which has no clock or threads, and runs in the simulator. Backups and restores use the same client. A directory as the store has no window.

- **Order.** A job's `StoreNeed` follows from its pool unless it names another: control, manifests, tables, waiting reads, uploads, spare work. Every eighth turn goes to the oldest waiter. A call more urgent than all that run need not wait.
- **Size.** It is 16 when idle, and doubles each round trip while it is in use, up to 256. A 429 halves it, [but for a few that repeat](bugs/throttled_prefix_slows_failover.md). A delay over the tolerable one cuts it in proportion, down to one. For 5 s after that it grows by one a round trip, no read is hedged, nor is one that waits in a moving queue, and spare work gets a quarter of it.
- **Distance.** The tolerable delay is 1.5 times that of a call that runs alone, but from 1 to 5 s.
- **Hung calls.** One that a later, quick call has overtaken takes no place and shrinks nothing. A full window still lets a call go each second, or after a third of the latest delay, to find that out.
- **Time-outs.** A `Transfer` is aborted after 15 s in which less than 8 KiB moved. Java cannot see what a socket still buffers, so an upload gets 15 s more for each MiB sent, up to four. A waiter gives up when the store has answered nobody for its call's limit, or after two minutes.
- **Listings** are not hedged. A page that times out is asked for again with a quarter of the keys, and the listing goes on at that size.

## Options

| Option | Against it |
| --- | --- |
| Netflix's concurrency-limits | Only `AIMDLimit` and the overview were read, and nothing was run. What fits is that rule, about ten lines with a fixed time-out. The order of needs, hung calls and distance would still be ours |
| A window on the loop, before `offload` | A job makes any number of calls, and backups have no loop. Not built |
| Priorities for the pools' threads | They do not see retries, hedges or `getAll`. Not built |
| **A window under every attempt** | Waiters hold their pools' threads, so spare jobs must be bounded. Loads of stored results were not, and are now 16 at once |

`CallWindowTest`, in simulated seconds. Each heir asks for 400 prefetches and then 160 manifests. The figure is when the last manifest came. Only the rule in the first column differs.

| | 2 heirs, 15/s, queue | 100, 300/s, queue | 150, 100/s, queue | 4, 50/s, 429 | 100, 300/s, 429 | 1,000 reads at 2.5 s each, no limit |
| --- | --: | --: | --: | --: | --: | --: |
| The least possible | 21.3 | 53.3 | 240 | 12.8 | 53.3 | |
| Spare work has the whole window | 26.7 | 110 | 358 | 18.8 | 69.6 | |
| The same, and 1 s is tolerable at any distance | 26.7 | 74.9 | 348 | 18.8 | 69.6 | 1,002 |
| Spare work has one place | 26.5 | 91.7 | 358 | 15.4 | 64.1 | 20 |
| The same, and at most 3 s is tolerable | 26.5 | 86.3 | 348 | 15.4 | 64.1 | 20 |
| **Spare work has a quarter** | 26.5 | 89.7 | 358 | 15.5 | 64.1 | 20 |

With the chosen rule the stores stayed busy: all calls were done within 2% of the least time. The exception is the third, which gives a node under one call a second. There 3,986 of 87,986 calls timed out, and it took 10% longer.
At 50 and 200 ms with no limit, 1,000 reads took seven or eight round trips, and the window never shrank.

**A wrong guess.** We expected the order within each process to be enough. But windows are unequal, so the heirs that finish first prefetch while the others lack manifests. Hence the quarter.

## What it costs

- After an idle time, 64 fetches take three round trips in place of one. The calm day was not measured again.
- A store that takes over 5 s for every call is used in full only after two round trips, once [its delay has proved to be no queue](bugs/very_slow_store_stalls_failover.md).
- A large upload that hangs is given up after as much as 75 s, where its first attempt ended after 15.
- A read that needs the very range that a queued prefetch has asked for waits at the prefetch's rank.

## An independent check

With 64 regions and live writes, it tried a store of 300 ms, 429 and hung uploads for one region, a black hole of 20 s, 6 s a call and then a death. All 174,400 acknowledged points were right, and no write was refused. The flush after the black hole took 14.6 s, and 11.9 s on 0.9.0.

It found `S3ProcessTest`'s stalled upload as strict as before: the same stall, the same count of time-outs, and at most the same 5 s.
`CallWindowTest` had been loosened for all five stores, though only one needs it. The other four must now end within 5% of the least time, with no time-out. Its other two changes are sound, but it has no store of over 5 s a call.

## Left to do

- `UploadWindow`, and the limits of `TableLoads`, `CacheWarmer` and `CopyThreads`, remain. They also bound the heap, and hold the order among regions. A simulated job runs in one instant, so it cannot wait for a turn, and simulated clusters would have no pacing without them. First let it wait.
- The window sees the store's delay, and not the cores. A backlog that a fast store takes at once still competes with writes for them.
- A broken download starts again from its first byte, and a table whose load fails asks for all its segments again.
