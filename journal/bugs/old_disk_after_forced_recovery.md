# A disk from before a forced recovery replaced later writes

Found by an independent test of the log.

**How it showed.** The log's volumes were missing, and the topics were forced on. Later one node restarted on its old volume. It became ready, and once it led, a replay
lost all 1,600 later points and showed their values under the series that had been given up.

**Cause.** A forced recovery uses the regions' sequences again. An old log was dropped only on a node that had not been named as a survivor. On a named one it passed for a
replica that lags: it took a snapshot, kept its own entries under the new history's sequences, and fetched only the rest.

**Fix** (33c9b053). A history is known by its terms, which disks already carry.

- A forced recovery now ends only once every survivor has synced an entry of the new terms, and the topic serves only then. From that moment a log that ends earlier is of another
  history, whoever holds it.
- A forced version says how many jumps of the term ago the last one ended, in the low bits of its own term. So a second recovery rules out what the first gave up, and a mere repeat rules out nothing.
- Such a log is *set aside*: its replica ends, the node's live files are copied to `aside-…`, and the topic is fetched anew. A node that was left out does the same, where it used to delete its copy.
- No replica serves an entry, to a peer or a reader, until its log has been compared with the voters' or its leader's.

Histories that begin with a rollback are in [the next bug](rolled_back_log_beats_latest.md).

**The same mistake** (408f36d9). A replica may fetch a snapshot's entries before it takes the snapshot. If it then survived a forced recovery, it served those in place of the
writes that took their sequences. It now cuts them off first. They share files with live entries, so an empty file's name records each cut.

**Tests.** The simulator's `DISK_FROM_BEFORE_FORCE` failed 13 of 20 seeds on the old log, mostly with an entry that changed, and passes 250 of 250. `HistoriesTest` scripts each rule. Its case of entries fetched ahead
fails without the cut, and also if only the start ignores it.

**Cost.** A forced topic waits for every survivor, as its recovery did already, and for one more upload. Setting aside needs room for a second copy of the node's live files, and the node is not ready until it has that. The copies escape retention and
earlier purges, and the next purge deletes them. A recovery's answer has one more field. No stored format changed, and nothing waits for `upgrade --finalize`.

**Not chosen.** A random id in each index file and manifest needs new formats, and would protect nobody until an upgrade is finalized. Dropping every log with no new entry, without waiting for the survivors, could delete
the one that the others were still fetching from. Refusing to start would leave one old disk needing an operator.

**Left.** A disk that 0.5.0 has already mixed cannot be told from a sound one. No command reads the files that were set aside.
