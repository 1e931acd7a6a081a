# Replay: regrouping, and a recovery that cannot feed itself

## The problem

Cutting off a zone at 4.9M points/s stopped 0.4.0, and it stayed stopped after the zone was back. About 4,000 regions
each had thousands of one-row entries to replay. A log leader made one `pread` for each while its followers idled. A page
that took 3 s was taken for damage: its region refused writes, and the page was cancelled and asked for again. The log
still read the cancelled page, so a queue of 3 s could only grow.

Those are two faults. Replay cost too much, and a slow replay made more work and stopped writes. Each is fixed alone.

## The roofline

A log node has about 2,400 regions, and a segment of 64 MiB holds about 530 entries of 45 bytes for each, 125 KB apart.

| Way to read an entry of 45 bytes | Bound by | Best case for a core |
| --- | --- | --: |
| A system call each | About 1.2 µs a call | 37 MB/s |
| Gathered from memory where it lies | A cache and TLB miss of 100 ns or more, of which a few overlap | 200 to 1,000 MB/s |
| From a run of 24 KB | One call, a checksum and two copies, about 10 µs | 2,400 MB/s |

From a cold disk a scattered entry costs a page of 4 KiB, or 90 times its size. That matters: twelve topics at the default
budget are 12 GiB, more than a small log machine's memory. The storage node's side is apply-bound, and was left alone: 100 nodes took in
1.1 GB in under 3 s below.

## Reading: the designs

`tools/bench/replay-cost/ReplayCost.java` drives one node's store on one thread and a real disk, with 12 topics of 200
regions and entries of 30 to 60 bytes. It ran on a virtual machine with nothing else on it. The two rivals are its
`-Dways=mmap,whole` (411e0cf), which put a kept mapping or a shared copy of each file under 0.4.0's reader.

| MB per CPU-second | A third of the regions, first and second | One region from a cold disk, 0.3 MB |
| --- | --: | --: |
| 0.4.0, three runs | 35, 35 to 37 | 0.6 s, and 26 MB read |
| Segments mapped, one run | 139, 178 | 0.5 s, and 781 MB |
| Whole segments shared, one run | 172, 225 | 0.4 s, and 893 MB |
| Regrouped, at format level 1, one run | 398, 526 | 4 ms, and 0.4 MB |
| **Regrouped**, three runs | **830 to 880, 1,200 to 1,350** | **2 to 4 ms, and 0.3 MB** |

The first figure includes compiling. The open segment is served at 380 to 520 MB/s, in pages of 18 KB, against 45.

The rivals check a checksum for each entry and do not prefetch, so tuning might bring them near 500 MB/s from a warm
cache. They cost nothing to write. They lost on the cold disk, which no tuning mends: one move reads the whole log.
[The first design](log-index.md) had rejected sorted segments because nearly all bytes are never read. With ten moves a second most are.

## Writing: what regrouping costs

The plan was to read each closed segment back and sort it. That keeps the slots and their checksums and adds a read, so
entries are instead gathered in memory as they are applied. The open segment is then a copy from memory, and a segment is reused as soon as its runs are durable.

| Gathering, on a busy machine | ns an entry, less judging it |
| --- | --: |
| Append each entry to its region's block | 75 to 115 |
| The same, reading 128 targets first so that their misses overlap | 75 |
| **Note them, and counting-sort 10,000 at a time** | **40** |

I had guessed 15 for the first. Between two ticks nothing stays in the cache, so the region's object misses as well as its memory.

| ns of CPU an entry on each replica, three quiet runs | 0.4.0 | Regrouped |
| --- | --: | --: |
| Indexing or gathering, with the store's ticks | 60 to 72 | 48 to 52 |
| Writing the index file or the runs | 9 to 34 | 48 to 96 |
| The scrub | 13 to 21 | 5 to 7 |
| All three | 82 to 127, median 89 | 105 to 149, median 111 |
| Bytes of the topic's budget | 62 | 46 |

**So the aim of well under 100 ns, and less than before, is missed.** The loop does less, but writing and syncing 46 more bytes
costs about 1 ns each. The high figures are each a machine's first run. Overwriting dead files of runs, as the journal does with
segments, was not tried. The journal's own writes fell from 80 ns or more to 55, because its segments are now always
reused, but 0.4.0 reuses them too once a budget is full, so that is not counted. At level 1 the slots add about 40 ns. A
budget holds a third more entries, so regions flush less often.

Entries of 1 KiB already read at about 850 MB/s with a call each, by arithmetic, so those segments keep their slots and are written once.

Two things went wrong on the way. Regrouping takes room and gives it back, which turned a nearly full disk's pressure off
and on; it now stops four segments earlier. And the mean size was first taken from the closing segment, which has applied
nothing if one entry fills it.

## The queue

| Loop or wait | Now |
| --- | --- |
| A page cancelled after 3 s and asked for again | It is never given up. Each client has one page at each log node, and the node reports while its queue moves |
| A late read taken for a lost leader, and resent every 0.5 s | A silent node gets a probe, whose answer comes behind any page on its way |
| Slowness taken for damage | A region closes only when every replica says that it lacks the entry |
| Writes logged during a replay counted toward closing the region and ending the node's credit | They count only while the replay lacks memory |
| Three slots for each topic, held by stuck regions | Gone. A gap frees its node at once |
| A peer's fetch asked for again after 1 s | The peer reports progress and reads it once, after replays |
| Claims, manifests and gateways' probes | Unchanged. Each region has one outstanding. A claim is resent twice a second, and a probe asks the log once a second |

The simulator's `DEEP_LOG` fails a third of 36 regions over, on disks that take 5 to 15 ms a read. `RecoveryStopsNobody`
allows no refusal, 3 s for a write and 10 s for a read.

| | Seeds with writes held up | With only reads late |
| --- | --: | --: |
| The old design, as `replay-feeds-itself.patch` | 26 of 40 | 0 |
| The queue alone (7b0f223), as that patch's first half | 0 of 40 | 3 |
| With regrouping | 0 of 200 | 0 |

## A lost zone on one machine

`tools/bench/lost-zone` kills 50 of 150 storage nodes after three minutes of remote write at 1.5M samples/s, and goes on
for 30 s. Six log nodes have a core each, and all else shares 26. The runs alternated. 5805d07 also has other changes to the write path.

| Three runs | 4e737f9 | 5805d07 |
| --- | --- | --- |
| Writes refused | 42%, 91%, 91% | 0.2%, 1.2%, 1.9% |
| The last wait over 0.5 s ended after | 25 s; twice not while the load ran | 4.4, 5.0, 5.0 s |
| Longest wait (a write is refused after 4 s) | 4.1 to 4.2 s | 3.8, 4.1, 4.2 s |
| A read of all regions answered after | 25 s; twice not in 30 s | 3.0, 3.8, 3.9 s |
| p99 in the 30 s before | 1.0 to 3.9 s | 1.0 to 1.2 s |
| Log nodes' cores before | 0.84 to 0.95 | 0.53 to 0.61 |

No sampled point was wrong. Two of the old runs could not be read back.

**The collapse is gone, but that commit missed the target of no refusals and 3 s.** The machine is not calm even before the kill. I took
the rest for replay crowding out writes on the storage nodes, and gave writes two thirds of each loop while many regions
replay (17fa596). One run refused 0.3% with a longest wait of 3.9 s, which is no change, so it was taken out. In that run the last
regions were claimed 2 s after the first node was found dead, and a second later all three gateways were silent for long enough to count as down. Why is not known.
[Later changes](lost-zone.md) ended the refusals, as these runs show.

`tools/bench/lost-zone CHECKOUT` kills 50 of 150 storage nodes after three minutes of remote write at 1.5M samples/s, which leaves thousands of one-row entries in each of 4,000 regions.
Six log nodes have a core each, and all else shares 26. The runs alternated, and the machine waited 240 to 610 s in each for its host's cores.

| In the 30 s after | 7ec246d | 0.4.0 |
| --- | --- | --- |
| Writes refused | **0, 0, 0** | 91%, 91%, 91% |
| Longest wait, s | 3.5, 1.7, 3.0 | 4.1, and then a refusal |
| The last wait over 0.5 s ended after, s | 4.8, 2.9, 5.3 | Not while the load ran |
| A read of all regions answered after, s | 3.9, 2.8, 3.5 | Not in 30 s |
| A sample of 47M points | Right in each | Could not be read in 20 s |

## The rules in 0.7.0

Regions' entries interleave in the journal, so each replica *regroups* small ones. It gathers them by region in memory as
they are committed. When the segment closes it writes them to a file of *runs*, one for each region, and the segment is
reused. A replay is then one read for each segment, and a copy from memory for the open one. Regrouping writes each byte
again, so a segment is instead kept, with an index of its entries, if the entries of the one before averaged 1 KiB or
more, if the disk has not kept up, or if less than four segments are free above twice `--disk-reserve`.

Replays go before repairs, rebuilding and side files. While a write of the journal takes over 20 ms, one read runs at a
time instead of sixteen. A log node serves one-row entries at over 800 MB/s a core from its page cache, and the open segment
at about 450. `tools/bench/lost-zone` fails a third of the regions over.
