# One start on old disks made the latest ones useless

Found by an independent test of the log.

**How it showed.** All three log nodes were started on old directories, and the topic rightly served nothing. With two of the latest put back it never returned. With one, and a forced recovery, it served 80 of 800 points.

**Cause.** The leader that was held had still logged the empty entry that begins a term. That ranked its short log above the true one. The true logs could not adopt it, and began their recovery again for ever, which also reset the
count behind their warning.

**Fix** (33c9b053). A new leader works out the state that its whole log leads to, and logs nothing until that has passed the store's mark and its clients' word. The old disks stay a beginning of the latest, and any one of the latest outranks them.

Logs can still fork, if a rollback left no trace or 0.5.0 logged that entry.

- Each answer in a recovery outlines its log. In one history the log that ends latest holds all that any voter knows as committed. If it does not, the log with the most entries goes on and the others are
  [set aside](old_disk_after_forced_recovery.md). If one of those is further in any region, they wait for `force-recovery`.
- A learner asks nobody, so it compares its leader's positions with its own. It gives way only to a leader that commits.
- Disks that go back together would use their terms again. So the first term after a start with no leader is drawn from the next 4,096.

**Tests.** The simulator's `UNDONE_ROLLBACK` failed 20 of 20 seeds on the old log, and passes 250 of 250. `HistoriesTest` has one and two of the latest disks, and four forks. With terms that rise by one, one of the forks serves the wrong entries.

**Cost.** A replica's first time as leader waits for its clients' word before its first commit, where the two overlapped. That is one commit more, and only if a client has yet to answer. A term takes a byte or two more in each entry.

**Not chosen.** Ranking logs by the mark: replicas read it at different times, so a good log can be behind a later mark while a worse one passes an earlier. Keeping a replica that is behind from standing: only a leader tells the operator why, and stores the clients' proof.

**Left.** Two forks look like one if they draw the same term, once in 4,096, or part over 64 terms back. A manifest did not name its history until [a later fix](forced_recovery_replays_other_history.md), and does not before an upgrade is finalized. Without that, if a topic served and flushed after a rollback that nothing exposed, and is then forced on from the
latest disks, their entries beyond that manifest's sequence are replayed on top of it. That is from reading, and was not run.

**On the way.** The change shifted the simulator's schedules, and a case of `FloodTest` then failed. Taking the drawn term out did not help, and the cause was [not in the log](empty_page_closes_region.md).
The first scripted test of this bug passed on the old code, since its latest disks had been through as many elections as the old ones. It now holds one more on the old.
