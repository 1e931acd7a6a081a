# A gateway's directory stops a cluster that is put back to a snapshot

**Found by.** An independent test of [the fix for short rollbacks](short_rollback_goes_unseen.md), whose cost it is.

**How it shows.** The store and the log directories go back to a snapshot of a running cluster, and a gateway keeps its directory. The topic serves nothing. Emptying that directory afterwards does not help, since the store now has the testimony.

**Why it stays.** Acknowledged writes are gone, and the disks are just those of a short rollback. So the topic is right to wait for an operator. A forced recovery ends that and loses nothing more. The manual now says to empty the directories first.

**Tried and undone.** a9915c09 left testimony from a gateway's file out of the store. The script then held, but [a rollback that had been seen was forgotten](seen_rollback_is_forgotten.md).
