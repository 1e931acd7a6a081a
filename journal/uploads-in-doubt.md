# A purge waits out the uploads in doubt

Supersedes the fixes of [late_put_outlives_purge](bugs/late_put_outlives_purge.md) and of [its sequel](bugs/late_put_outlives_purge_and_restart.md).

## The problem

An upload times out, and is repeated. Its points are erased and purged. The store then applies the first attempt, and the customer is back in the bucket while the delete is listed as `purged`.

0.8.0 chased such objects. A node listed the folders of its doubtful keys every 10 s, and each new leader listed its region for 15 minutes, guessing which objects had arrived late. That was 289 lines.
The object still stayed for up to 10 s, and the guess broke slow exports [twice](bugs/cut_off_reader_loses_files.md).

## Options

Only the last was built.

| Option | Against it |
| --- | --- |
| Fence each doubtful key with an empty object | Every upload becomes conditional, a crashed node's keys are unknown, and sweeps and backups must pass over fences |
| Always wait 15 minutes | `--purge` takes seconds today |
| Keep the time of doubt with the region | It must travel with moves and splits, through the log. An upload can also time out after its region has left |
| **Keep it with the node, and hold back its answer to the wipe** | A doubt in one region holds up every purge |

The last step of a purge already had the right order: every node answers a wipe, and then each region is swept once more. So a node now answers only when its doubts are over. The sweep covers the leader's own epoch too, if its node has had a doubt and a delete has reached the region.
The 15 minutes are how long S3 accepts a signature. A store that applies an upload later than that is outside the fault model.

## Keeping the ordinary purge quick

| Case | Waits | Why |
| --- | --- | --- |
| A directory as the store | Never | A write does not outlive its call |
| The service itself refuses an upload, as with `SlowDown`, or no connection is made | No | It has finished with the request, or never had it. 0.8.0 counted every failure |
| A timeout, a broken connection, or a proxy's 5xx | Yes | Only for keys that can hold points, so a failed probe does not count |
| An upload that fails after the purge's rewrite | No | It has none of the erased points. Otherwise a flaky store would hold a purge up for good |
| A storage node restarts after a crash | Yes | Nobody knows what it was sending |
| It restarts after SIGTERM | No | It ends its uploads, and if none is in doubt leaves a note with the number of its start |
| It is forgotten | Until 15 minutes after it went down | A new controller does not know when that was, and counts from its takeover |

An unhurried purge takes 100 minutes anyway. `--purge` answers 503 at once if more than 20 s of doubt are left, with the time.
On MinIO, in one run each, a purge took 2.1 s with no fault and 1.5 s just after a SIGTERM and restart. With an upload held back it got 503 after 6.2 s, and was still `purging` when that landed.

**A wrong guess.** We first meant to start the doubt when a region opens after a failure. That misses a node that moves its region away and then stops, and it makes every start of a stopped cluster wait.

## Late manifests

The first run of the real 15 minutes left six objects of a split region in the bucket. A child's first manifest names its parent's files, and both had landed late.
The last sweep took the files for shared ones, deleted the manifest, and ended, since it waited only for what its first listing had shown.

It now counts the ancestors' garbage anew until its own has gone. The heir that finishes last thus lists them with no late manifest left, and no region waits for another.
To wait for heirs' manifests without the tombstone, as the first sweep does, would not do: one from before the delete looks like one that the delete never reached.

## Tests

`LateUploadsTest` has the store apply a whole flush, and what splits and moves uploaded, again one second before its time is up, after seeded moves, splits, crashes, stops, takeovers and forgotten nodes. It also checks that a purge with no doubt takes under 5 s.
In every other simulated run the window is 3 s, which is how late the simulated store applies a failed call.
