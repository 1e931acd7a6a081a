# Open: a few large instant queries break off an export that is read steadily

**Found by** an independent test of [the fix for starved rules](stalled_panels_starve_rules.md) (4d27547f), which caused it. 0.7.0 does not have it.
That fix stays, since its bug failed rules. But that one needed 90 stalled clients, and this one needs only plain use.

**How it shows.** An export is read at 1 MB/s. Four large instant queries arrive at once from anything but Grafana, and so rank as rules. With `--query-memory 64MiB`, a Parquet export breaks off visibly after 6 MiB.
On a default gateway, an export with `query=` of 3.6 million points broke too. The queries gain nothing: sent as Grafana's, they are answered as quickly, and the export is whole.

**Cause.** `ResponseStream.waitForClient` adds up all waits, so any download that is slower than the gateway soon counts as unread.
And `MemoryTurns.awaitTurn` calls `freesRoomForRules` as soon as a large rule is queued, though running queries are about to free what it lacks. Any export that holds a 32nd of `--query-memory` can be taken.

**Left to try.** Take an export only if its client reads under 100 KiB a second or its current wait is long. Do so only if the end of the running queries would free too little, or the rule has waited some seconds. No fix was tried.
