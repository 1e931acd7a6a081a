# Scrubbing the log

## The problem

A start replays only the newest segments, and an entry is read only after a failover. On 0.3.0, with
real processes, one byte of the same unflushed entry was changed on each log node in turn, and each
came back with `/ready` 200. After a failover the region's reads got 503 while its writes got 204.
With the scrub the same steps lose nothing. With all three copies changed at once and no buffer
left, writes now get 503 too.

## The choice

Only the last option was built. The others were argued.

| Option | For | Against |
| --- | --- | --- |
| Read each region as a replay does | No new reader | Regions interleave, so it takes about one read call for each entry |
| Check only the batches' checksums | Sequential, and needs no index | Misses damaged slots, and does not say which entries to fetch |
| **Read a file front to back, with a cursor for each region's slots** | Sequential, and names the entries | Holds one file's slots in memory |

Entries are not all that a start needs. A bad batch header, or a bad header of an index file, makes
the next start give up what follows, and three of those stop a topic. So headers are checked too,
and the cure is a new segment with a new index file, written from memory.

Three details came from thinking through what a restart or a repair would do:

- Damaged entries are marked and the rest of their extent stays readable. If the extent were
  dropped, three replicas that each lack a different entry could not repair each other.
- A segment that is loaded with unapplied entries has no slots for them yet. It is checked again once
  they are applied, before the node is ready.
- The region's owner is asked to flush as well, since its buffer may be the last good copy.

The storage node, not the log, closes a region that cannot be read. It alone knows that its replay
is stuck, whatever the cause. It also gives up the page after 3 s, because three such regions
would otherwise hold all of a topic's replay slots. (That made a recovery [feed itself](replay.md), and is gone.)

## Planted bugs

`scrub-skips-entries` failed 9 of 200 mixed seeds. `scrub-skips-framing` failed none at first: under
load, each node left its damaged segment behind before the next was damaged. With the clients stopped
in half of the runs and a power loss at the end, it fails 34 of 100 `LATENT_DAMAGE` seeds.

## Cost

One log node with 200 regions and 287 MB of unflushed rows of 600 bytes, on six cores of a busy
machine, with the files in the page cache:

| | |
| --- | --: |
| Read by the idle node in 60 s | 270 MB |
| Read at a start, three runs | 301, 286, 286 MB |
| CPU of the background threads until ready | 0.17, 0.15, 0.12 s |
| From the start of the process to ready | 3.4, 4.8, 4.3 s |

At that rate the running scrub takes about 2 ms of CPU a second, which was not measured directly. The
write path gains two additions for each journal record. A cold disk was not measured.

## What is left

- Reads go through the page cache, so a bad sector shows only once its page has been evicted.
- A region with no good copy takes writes for the first 3 s of its replay. They are durable, but
  cannot be read. The only way on is a restore, and the topic's log nodes stay unready.
