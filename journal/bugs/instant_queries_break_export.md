# A few large instant queries broke off an export that was read steadily

**Found by** an independent test of [the fix for starved rules](stalled_panels_starve_rules.md) (4d27547f), which caused it. 0.7.0 does not have it.

**How it shows.** An export is read at 1 MB/s. Four large instant queries arrive at once from anything but Grafana, and so rank as rules. With `--query-memory 64MiB`, a Parquet export breaks off visibly after 6 MiB.
On a default gateway, an export with `query=` of 3.6 million points broke too. The queries gain nothing: sent as Grafana's, they are answered as quickly, and the export is whole.

**Cause.** `ResponseStream.waitForClient` adds up all waits, so any download that is slower than the gateway soon counts as unread.
And `MemoryTurns.awaitTurn` calls `freesRoomForRules` as soon as a large rule is queued, though running queries are about to free what it lacks. Any export that holds a 32nd of `--query-memory` can be taken.

**Fix.** An export counts as unread only once it has waited longer than all that it has sent takes at 100 KiB a second, which proves that its client is below the promised pace.
And a queued rule breaks off no answer if the end of the running queries will leave it room.

**Not chosen.** Going by the current wait. Socket buffers make a steady client look stalled for many seconds at a time.

**Cost.** Bytes in socket buffers count as read, so a stalled export can keep its memory for the 30 s after which any unread answer is closed. A large rule waits for a steady export that holds much memory, as in 0.7.0.

**Test.** `UnreadAnswersTest.anExportThatKeepsThePromisedPaceKeepsItsMemory`, seen to fail without the fix. So does `anUnreadAnswerIsSparedWhileRunningQueriesWillMakeRoom` without the second half.
