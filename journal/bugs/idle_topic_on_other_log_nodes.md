Still open. [A later record](../forced-recovery-asks.md#two-cases-that-cannot-be-mended) has what was done about it.

# Open: `idle_topic_on_other_log_nodes`

Suspected in [an earlier fix](known_idle_topic_serves_from_old_disks.md), and since shown on real processes. No fix has been built.

**How it shows.** Six log nodes start on old directories. The busy topic stops. An idle one, on the other three nodes, takes a write. When the operator puts back the latest directories of all six, that topic is blocked until it is forced, which gives up the write.

**Cause.** The idle topic's log is the same on the old disks as on the latest, so nothing that its nodes hold is wrong, and it is right to serve. The write is lost only when all three of its disks are swapped afterwards. That is noticed, and nothing is read short.

**Why it is open.** For the idle topic's nodes, this run looks just like one in which only the busy topic's disks are old, or in which its nodes are simply down. To be safe here a topic would have to wait at each whole start until every other topic had been judged,
and stop while any is behind. One lost or dead group of three would then stop all the others, against P8. A mark in the store at each clean start would make such a copy detectably old, but not one taken from a node that keeps running.
