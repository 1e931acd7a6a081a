# A copy's log directory passed after 16 starts

Admitted in the journal, and shown on real processes by an independent test.

**How it showed.** A log node was started on the directory of a copy of its cluster, 20 starts after the copy was made. Its higher term won the recovery, and the cluster served the copy's points and others that nobody wrote.

**Cause.** A directory names its last start, and the store kept only 16. One that could not be checked passed.

**Fix** (d39744dd). Before a start's record is deleted it leaves an empty object with its number and token. A directory whose start the store does not know is refused, in every role.

**Not chosen.** Refusing every directory older than 16 starts. A node that restarts in a loop on the wrong volume would then be refused the right one.

**Test.** `ForeignDirectoryTest`, whose case of 40 starts failed without the fix.

**Cost.** One empty object for each start beyond a node's 16th, which no node lists, and two more requests at that start. A directory whose record 0.5.0 has already deleted is refused even if it is the cluster's own.
