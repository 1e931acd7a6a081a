# A flood that light writers do not notice

## Problem

`promise-check --neighbours --seed 4103` on 0.4.0 refused 18 light writes, and paused them for 14.6 s and all leader reads for 15 s.
[The design](hot-regions.md) was to slow a region's heavy senders before closing it, so something got past that. We sampled each node's memory
once a second, and read the controller's log. All runs here are single ones, with the whole cluster on four cores of a busy machine.

## Causes

| Cause | Change |
| --- | --- |
| The flood got its region split. The parent flushes before it seals so that its last flush is small, but the flood refilled the buffer meanwhile, and the children could not be read for 15 s | In a split, heavy senders wait once a 32nd of the buffer lies behind a flush |
| What a region could not apply closed it at a quarter of the buffer, but slowed nobody first: only buffers counted toward the 60% | It is slowed at a 32nd, and such entries also wake the governor |
| A region could hold 60%, and its follower 45%. The next leader then had to replay through the slow store | A region is slowed at 40%, and a leader's replay may go on to 78% |
| A heavy flow stayed heavy, by a rate measured once. Measured before the flood, that is the light writers' own | The rate follows the highest seen, and gateways judge afresh when it rises |
| A flood over many keys made its whole sender heavy, so also a small writer at the same address | Requests whose sizes differ by about four times are separate flows |
| `--store-upload-limit` took whole objects in turn. A merge's file held up all flushes and manifests for 27 s | Uploads take turns in twentieths of a second, at the same total rate |

The first four came together (c88c970) and were not measured apart. With them one run passed, and the next closed the region for 13 s behind a
merge's upload. With the last as well (1993fad), six runs of six passed.

The cap of 40% costs a burst some room, and a steady flood nothing: two buffers of an eighth are flushing and a third is full by then.

## What lost

**Holding merges back while any region is slowed** (in c88c970, removed in 9154e57). It was our first answer to the stalled flushes, and did
not cure them, as far as we could tell because the merge had begun before the flood arrived on that node. It would also leave a node unmerged for a whole flood.

**Letting the flood wait its full 4 s.** Once flushes ran evenly, each made room every 2 to 3.5 s, and the flood was hardly ever refused: once after
80 s, and once after 65. The scenario waits two minutes for a first refusal before it begins, so it came close to failing for that, and that is why we
looked. Heavy senders now wait 2 s once a region has had a limit for 10 s (ee80ae6). They learn of the overload and fewer of them pile up, but a request that would have got in at
3 s must now be sent again. Resuming only after two flushes would also have refused them, and was not built, since the store would idle.

## Result

`tools/bench/neighbours CHECKOUT flood`: 64 connections flood about 20 sites of the small writer's region, from its address.

| The small writer | 0.4.0: p99 | Refused | 7c9dbcd: p99 | Refused |
| --- | --: | --: | --: | --: |
| 45 s of flood | 3,994 ms | 6 of 361 | 28 ms | 0 |
| The region is moved | 4,055 ms | 3 of 55 | 246 ms | 0 |
| Its leader is killed | 4,052 ms | 4 of 11 | 111 ms | 0 |

The flood had 7,874 requests stored before, and 7,663 now. `promise-check --neighbours` passed whole with seeds 2311, 2312 and 2313 at 7c9dbcd, and
its longest pause of writes beside a flood was 0.4 s.

The sharing of the upload limit was taken back, since it made the fault milder and the system no better: see [the next page](floods-and-new-leaders.md).

Still open: a split of a flooded region pauses its reads for one small flush, a second or two on this store. And a light writer with the flood's address,
request size and region waits with it when the flood spreads over many keys.
