# Open: a short rollback of every disk goes unseen

**Found by.** An independent test, on real processes of 0.7.0. It is outside the fault model.

**How it shows.** All three log disks go back by a second while every node restarts. An acknowledged point is gone, and nothing says so.

**Cause.** The store has a note from every 10 s, and [witnesses](../rollback-witnesses.md) keep what they saw in memory.

**Why it is open.** Writes must be acknowledged while the store is down. So the store can be the same after a write as before it. If the nodes' disks go back to before it too, the cluster is bit for bit one that never took the write, and that one must serve.

**Not built.** Witnesses could keep their sightings in a mapped file. That would catch this script, which rolls back only the log's disks and cuts no power. It would miss a snapshot of all machines, a loss of power, and storage nodes with scratch disks.
