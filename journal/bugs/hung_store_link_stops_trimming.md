# A hung link to the store stopped a log node's trimming

Found by an independent test of the log.

**How it showed.** The store stopped answering the leader of 12 topics. It held over 200 MiB after 45 s, against budgets of 24 MiB in all.

**Cause.** Each topic's progress note waited for the store on the two to four threads that also delete files, scrub and wipe. The measure of free space shared its pool with other calls to the store.

**Fix** (700953c7). Notes of progress and of lost entries go to the pool for calls that mostly wait, which a log node did not use. Free space is measured on the journal's pool. The leader now holds 19 MiB.

**Test.** `TrimTest.aLeaderTrimsWhileItsLinkToTheStoreHangs`, seen to fail without the fix. The simulator could not have found this, since its pools had no bound. A test can now limit them, and silence one host's link.

**Cost.** Up to 64 notes are stored at once, in place of four.

**Considered and dropped.** One note at a time for the node: the notes of many topics would lag on a slow store.
