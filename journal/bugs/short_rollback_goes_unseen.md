# A short rollback of every log disk went unseen

**Found by.** An independent test, on real processes of 0.7.0. It is outside the fault model.

**How it showed.** All three log disks went back by a second while every node restarted. An acknowledged point was gone, and nothing said so.

**Cause.** The store has a note from every 10 s, and [witnesses](../rollback-witnesses.md) kept what they saw in memory.

**Fix.** A gateway writes each topic's latest commit to a file before it answers 204. At a start it reads the file and calls on those topics' leaders, which then ask for its testimony.
Every acknowledged write passes a gateway, so storage nodes need no such file. A directory of another cluster, or of a later store, is already refused.

**Tests.** `GatewayWitnessTest.aGatewayThatWasKilledStopsItAsItStarts`, and `aGatewayWhoseDiskHangsStillAcknowledges`.

**Cost.** One unsynced write on another thread for each round of answers, which wait for it, but for at most 50 ms at a time. It was not timed.

**Not chosen.** A mapped file costs nothing, but a write to it can block the loop on a frozen disk, and fail badly on a full one. A sync would put a disk that may be slow into every write's wait.

**What is left** (`short_rollback_with_new_gateways`). A gateway knows nothing if it starts on an empty directory, as a pod does, or if it lost power. Writes must be acknowledged while the store is down, so the store can be the same after a write as before it.
If every disk goes back too or is emptied, the cluster is bit for bit one that never took the write, and that one must serve. No fix exists.
