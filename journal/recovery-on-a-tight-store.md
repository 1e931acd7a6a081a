# Tidewire's day on 41 machines, through its faults

An independent run of 0.9.0, with its own generator and checker. Nothing was lost and no answer was wrong. But a zone's loss failed reads for 70 s, and a restart of every node refused writes for six minutes.

## The run

It had 150 storage nodes on 25 machines of three cores, nine log nodes, three gateways, three machines of MinIO and a generator. There were 12,000 regions in 60 topics with no followers, 5.1M points/s, 220 reads and ten moves a second.
The calm day did 0.32M points per CPU-second. The store was tight: its machines were 80% busy before any fault.

A probe sent four writes a second with rows for 1,000 sites, and read its newest back. Each fault was tried once, in this order. Power losses dropped unsynced writes and the log's markers.

| Fault | Longest write | Reads |
| --- | --- | --- |
| A storage machine loses power for 30 s | 1.0 s | Up to 3.2 s |
| A log machine loses power for 30 s | 1.1 s | Up to 0.8 s |
| 48 busy loops on a storage machine for 60 s | 3.5 s | Up to 3.2 s |
| A log disk is held to 20 operations a second | 1.2 s | Up to 1.2 s |
| A zone is cut off for 60 s | 2.7 s | Nearly every wide one failed for 70 s |
| The store is cut off for 80 s | 1.4 s | None failed. Up to 6.8 s as it returned |
| Every node loses power, and restarts after 10 s | All refused until 365 s after the restart | All wide ones failed meanwhile |

It checked 3,575 acknowledged and 887 refused writes of the probe, 2,920 of its reads, 7.5M of the day's points and 3,646 of its answers.

## Causes

| Seen | Cause | Record |
| --- | --- | --- |
| After 3,200 of 4,000 regions, failovers came at 15 a second while the store answered 429 | Each kind of job decided alone how many calls it had out | [One window](one-window.md) |
| The last topic had a leader after 364 s | Listings of manifests timed out, and began again | [The note](bugs/slow_listing_keeps_topic_leaderless.md) |
| Over 6,000 regions failed over to one node, and back | The wait for returning nodes ended too soon | [The note](bugs/first_node_back_gets_every_region.md) |
| The returning zone's standby deposed the active controller | Its claim had waited in the cut | [The note](bugs/returning_standby_deposes_controller.md) |

Those fixes were shown on one machine, on a store with a bounded rate. [Later runs](the-day-through-its-faults.md) repeated it on other stores.

## Afterwards

[The store's calls were counted and cut](calls-to-the-store.md), and the sizing page has a rule for its calls and bytes a second.
