# Tidewire's day at full size, through its faults

## The questions

150 storage nodes fill one machine of 32 cores when calm. There a recovery lacks cores before it meets the store's limit, and no log loses an unsynced write. So these need separate machines:

1. Where does the day's time go after merges have begun and a full hour of panels is real? Does it keep its speed for 75 minutes?
2. On a store with twice the capacity that the calm day uses, how long do a zone's loss, a restart of every node and the store's return hold writes and rules? What is the first limit in each?
3. How does 0.9.0 do on the same machines?

The smallest cluster that answers them is that of [the run of 0.9.0](recovery-on-a-tight-store.md), with a larger store.

## Method

There were 150 storage nodes on 25 machines of three cores, nine log nodes on two cores each, three gateways on five, and a generator on eight. `tools/bench/machine` ran them.
Storage nodes had `--write-buffer 192MiB --heap 1408MiB --cache 700MiB --spill 512MiB --deletion-delay 1m`, and log nodes `--topic-budget 256MiB`. There were 12,000 regions in 60 topics, with no followers.
A power loss dropped unsynced writes from every node's directory, and the log's markers. The machines are virtual, reach each other through tunnels, and differ in speed by up to a factor of two.

| Run | Builds | The store | The calm day uses |
| --- | --- | --- | --- |
| Long, 75 minutes | 8e636a849, and from minute 49 596baccb6 | MinIO on four machines of three cores, with no parity | 4.6 cores, and 5.3 with merges |
| Short, on other machines | c943f61cc for 16 minutes, and then 0.9.0 for 11, both `--cold` | MinIO on one machine of five cores | 1.4 cores |

Each fault was tried once for each build. **No run had a store of just twice the calm day's use.** One machine of MinIO is far cheaper than four, so the short runs' had 3.6 times that.
Every call to the four waits for the slowest, and a host took a third to two thirds of one of them from minute 38. So the long run's store had too little from then on.

## Where the time goes

Figures are cores at 5.0M points/s. The limit is [that of the earlier count](the-day.md). The first two runs' machines are not the last two's. **A host took 1.4 to 1.9 of one gateway's five cores in 0.9.0's run,** until the restart, so its figures show no gain of ours.

| | Limit | 8e636a849, minutes 5 to 8 | The same, minutes 39 to 43 | 0.9.0, seconds 120 to 205 | c943f61cc, likewise |
| --- | --: | --: | --: | --: | --: |
| Gateways | | 3.5 | 3.4 | 4.3 | 3.0 |
| The log | | 2.6 | 2.4 | 2.2 | 1.9 |
| Storage nodes' loops | | 4.25 | 4.4 | 4.2 | 3.5 |
| Their compilers | | 1.8 | 1.1 | 4.0 | 2.6 |
| Scans | | 1.9 | 2.1 | 2.0 | 1.6 |
| Flushes and uploads | | 0.6 | 0.7 | 1.1 | 0.9 |
| Merges and other work in the background | | 0 | 0.6 | 0 | 0 |
| **In all** | **2.3** | **15.6** | **16.0** | **18.5** | **14.0** |
| M points per CPU-second | 2.2 | 0.32 | 0.31 | 0.27 | 0.36 |
| The store's calls a second | | 410 | 540 | 525 | 420 |
| The slowest sender's p99 in a typical 5 s, ms | | 430 | 178 | Over 2,000 | 200 |

**Merges cost little, and the day kept its speed for 43 minutes.** Its panels then spanned 43 real minutes, and a thinned rest. Its puts already took 1.9 s, so rules of moved regions waited for up to 30 s, and 14 failed. The store was the first limit after that, so the last five minutes say nothing of the CPU.
In seconds 335 to 385, with less compiling, c943f61cc took 12.7 cores.

| A machine's cores, with c943f61cc | Has | Its nodes compute | Tunnels and the kernel | Waits for the disk | Its host takes | Its threads wait for a core | MB/s in; out |
| --- | --: | --: | --: | --: | --: | --: | --- |
| Gateway | 5 | 1.03 | 0.73 | 0 | 0.06 | 0.15 | 54; 19 |
| Log | 2 | 0.21 | 0.33 | 0.05 | 0.06 | 0.12 | 15; 11 |
| Storage | 3 | 0.36 | 0.23 | 0 | 0.06 | 0.40 | 2; 3 |

| Phase | Build | Half | 90% | The last | Why the last were last |
| --- | --- | --: | --: | --: | --- |
| A cut's parts are acknowledged, ms: typical | 8e636a849 | 35 | 61 | 98 | In 59% one log leader, whose host took half of its cores |
| The slowest 1% | | 85 | 228 | 465 | |
| Typical | c943f61cc | 27 | 32 | 33 | No node in over 17% |
| The slowest 1% | | 68 | 3,286 | 3,600 | A log leader's machine faltered for 5 s, with echoes of 300 ms. That refused 396 writes |
| A read of the fleet, ms: typical | 8e636a849 | 35 | 77 | 163 | In half, the nodes of the slowest machine |
| Typical | c943f61cc | 31 | 51 | 105 | |
| A zone's heirs have replayed, s | 8e636a849 | 13 | 16 | 18 | Their loops queued for cores |
| | c943f61cc | 15 | 17 | 18 | |
| The backlog of an outage of 240 s is uploaded, s | c943f61cc | 48 | 66 | 73 | |

The machines are mostly idle when calm. The cost is in 150 loops that wake for little work, and the waits are for the slowest machine.

## The faults

Waits count from when a request was due, through its sender's retries. A sender has a bounded number of requests under way, so it is late until it has worked off its backlog.

| The short runs | Aim | c943f61cc | 0.9.0 |
| --- | --- | --- | --- |
| A cold start | Normal within 30 s | After 15 s. 12 writes were refused | |
| A zone is cut off for 70 s | No write refused or over 5 s, and rules within 10 s | **The longest write took 11.9 s and rule 14.5 s, and 99 writes were refused.** 3,080 attempts broke off. No read failed. Normal after 16 s | 21,000 refused in 180 s, and still behind then |
| The log stalls for 10 s | No write over 15 s, and normal 15 s after | **19.7 s,** and normal 16 s after. 5,141 were refused | 15,000 refused |
| Every node loses power, and restarts after 20 s | Writes within 45 s, rules within 90, and under 1% fail over | The full rate after 41 s, no rule failed after 26, and none failed over. **The slowest senders were level after 141 s** | The full rate after 56 s. 2,505 regions failed over |
| The store is cut off for 240 s | Live writes keep their waits, also at its return | No write was refused or took over 0.9 s, and no rule failed. 909 panels did | Not run |

With c943f61cc all 211,126 answers were right, and so were 327M points that were read back. The log's disks here hold under ten minutes of an outage.
0.9.0's generator never ended, since it waited for a move's answer, so its column has only the gateways' counts and the controller's log. Its starved gateway had writes seconds late before the first fault. Only its restart ran on hosts as quiet as the other's.

The long run had the same faults, on its weaker store and busier hosts:

| | 8e636a849 | 596baccb6, on a store that took 2 to 7 s for a put before the fault |
| --- | --- | --- |
| A zone is cut off for 70 s | No rule failed, and the longest took 24 s. 25,000 writes were refused, also after its return. Prometheus fell 206 s behind | 3,100 rules failed, over 180 s. 13,000 writes were refused |
| Every node loses power | The full rate after 50 s. 18% of regions failed over | After 85 s. 3.4% failed over |
| The log stalls for 10 s | The longest write took 34 s. Normal after 36 s | |
| 48 busy loops on a storage machine | No rule took over 1.3 s | |
| The store is cut off for 240 s | [The log's loops drowned](bugs/log_loops_drown_in_outage.md), and the cluster took a tenth of the points | The full rate throughout. The store could not take the backlog afterwards, so the log's disks filled, and writes were refused to the end |

All 970,994 answers of the long run were right. Its points were not read back, since the last flush timed out on that store.

## What the faults showed

| Seen | Cause | Record |
| --- | --- | --- |
| After a zone's loss, 217 topics changed leader in two minutes, and regions returned with pauses of 2 s | The controller balanced amid the repairs | [The controller in large faults](control-in-large-faults.md) |
| Starting nodes were called down about 70 times | Six JVMs start on three cores, and their loops stall | The same |
| Three in four cuts ended by a reply, and storage loops took two thirds more | Inquiries ended the log's receipts | [Catching up](catching-up.md) |
| Wide reads waited 25 s for their turn | Reads that waited for replays held the gateway's window | [An heir's reads](heirs-reads.md) |
| 550 listings a second, seven minutes after a restart | All regions swept at once | [The store's calls](calls-to-the-store.md) |

## What stands in the way

- **A store that is full when calm.** Each process orders only its own calls. With 596baccb6, uploads went on at 240 to 300 a second while heirs' gets took 4 to 8 s. Since then merges wait for a slow store, which has not run at this size.
- **A zone's rules.** 3,840 regions need about 11,500 gets, and their heirs replay for 15 to 18 s.
- **A start.** Each node spends about nine CPU-seconds on starting its JVM, and makes about 25 calls in a row. Each region still claims twice.
- **The CPU.** No method has over 2% of [the profile](a-quarter-of-the-day.md), and [the loops' cost](warm-up-and-profiles.md) is in their wake-ups.

## Wrong guesses

- **That a first run at 3.7M points/s showed a limit of the cluster.** The generator's host took half of its cores.
- **That compilers starve the loops of starting nodes.** The optimizing one already runs at a low priority.
- **That four machines of MinIO are a larger store than one.** They took over three times the cores, and were as slow as their worst host.
