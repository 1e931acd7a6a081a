# Leading without the store

## Problem

[Spilled files](spilled-files.md) keep writes going in an outage, but only while every leader stays. These are single runs of 0.8.0 on real processes.

| During an outage | Result |
| --- | --- |
| A storage node is killed | Every shuffled write got 503 until the store was back |
| It gets SIGTERM | It gave up its healthy regions after 5 s, though nobody could open them |
| It is killed, and its regions have followers | Writes went on. Every fleet rule failed, since a follower had the manifest and none of the files |

## Writes: who names the newest gateways

A leader needs its manifest for writes only to learn which gateway processes are superseded. In [a lost zone](lost-zone.md) it asked the store that. The other options were argued, and not built.

| Option | Verdict |
| --- | --- |
| The order to lead carries the generations, as [planned](formats-of-level-6.md#without-the-store) | Unsound. An order can be late, and the old leader can checkpoint past a newer gateway before the claim. It also says nothing of a gateway that restarts afterwards |
| Never forget a mark | Every manifest would grow with every start of a gateway |
| **Ask the controller after the claim, and have it confirm its own epoch in the log** | Chosen. It needs no new record and no level, and the look in the store is gone |

Asking after the claim also removed the voucher's version, and the step of waiting for one. A controller of 0.8.0 does not answer, so beside one a failover loads its manifests first.

Such a leader only logs. Its entries count against no memory, its numbers for keys start again past a quarter of the buffer, and it is closed only if it crowds the log's disks. A split's child is treated alike once it has waited 3 s for its parent.

## Claim at once, and give back

The first plan was to claim without the store only if the old leader was known to have ended, so that one which merely stalls keeps its readable regions. But a machine that loses power is only silent too, and writes are refused after 4 s.

So the heir always claims, and the old leader stays a follower until the region is served. A leader that cannot get its manifest says so, and the controller gives the region to any follower that has one.
That one rule covers a leader that wakes, a node that restarts, and a [tied region](bugs/tied_region_passes_over_follower.md) that passed over its follower. It costs a second record for each failover in clusters without followers.

## Reads: what a node keeps

Followers fetch the last five minutes' files at each checkpoint, which is one GET for each flush and follower. Every node also keeps manifests, lists and tables in its cache as it stores or loads them.
Those copies are read only after the store has failed, or has been silent for half a second. Reading them first would save requests, but would hide that the store has lost an object.

That was not enough for a second fault. A new follower could not open, so after one death some regions had a single readable copy, and its restart kept rules waiting for the whole replay.
Now such a follower fills its cache from the leader's (`PeerCopies`). Nothing else knows of that: the next attempt to load finds the copies there.

A leader that has no follower and dies leaves regions that cannot be read. The log would have to keep the manifest, the table and five minutes of flushed entries for that.

## Results

`tools/bench/store-outage` ran on three storage nodes with one follower a region, MinIO, and 100,000 points/s of the day. One node was killed, and then another got SIGTERM and started again. The probes never retry.
These are single runs, on a machine with two to three times as much load as cores.

| | Outage | Failed probes | The stopping node stayed | Longest site's rule; fleet's rule | All stored after |
| --- | --: | --- | --: | --- | --: |
| Without `PeerCopies` | 4 min | 0 | 31 s | 12.5 s; 20 s | 14 s |
| With it | 2.5 min | 0 | 2 s | 1.2 s; 27 s | 12 s |

No write of the day was refused in either, and no answer was wrong. In the second run two of the day's fleet rules were refused as overload, and in both hundreds of panels were. The long fleet rules came while the restarted node replayed and the backlog was uploaded. How much of that is the busy machine is not known.

The simulator catches `heir-waits-for-store` and `read-without-manifest`. It seldom has a superseded gateway write to such a leader, so `MassFailoverTest` builds that case.

### The whole hour

7cf5fdc7 ran it once with the script's defaults: four storage nodes with one follower a region, 130,000 points/s, and four cores for all, MinIO and its proxy included. All of 128,218 answers, and 82M points, were right.

| Phase | Probes that failed | Longest write, s | Site's rule | Fleet's rule |
| --- | --: | --: | --: | --: |
| The store is away, 20 minutes | 0 of 5,181 | 0.2 | 0.1 | 0.3 |
| A storage node is killed, 20 more | 0 of 5,175 | 0.5 | 0.2 | 1.4 |
| Another and a gateway restart, 20 more | 0 of 5,170 | 0.3 | 0.3 | 21.7 |
| The store is back | **1** of 372 | 1.8 | 1.3 | 36.5 |

No write or rule of the day itself was refused or failed, and 28 of its panels were. Reads of the fleet were slow for 45 s after the restart, and the restarted node called itself ready only after 60 s.
The 3.1 GB that had spilled were stored 33 s after the store's return. That upload is not paced. It filled the four cores, so **writes missed their aim meanwhile,** with a p99 of up to 2.4 s, and a rule of the fleet timed out.

A first try was given up after 12 minutes, since other tests had taken its cores.

## Not done

A split's children cannot be read until their first manifest is stored. They would have to apply their entries on top of the parent's buffers, marks and names, and again once the manifest comes. The window is the few puts after a seal.
