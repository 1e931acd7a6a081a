# A change of the settings runs once

Supersedes the lists of calls in [deletes.md](deletes.md), and closes [bug-delete_runs_twice_after_takeover.md](bugs/delete_runs_twice_after_takeover.md). What it says of deletes without an id is [superseded](deletes-without-ids.md).

**Problem.** A gateway repeats an unanswered call to the next controller. That one looked for a delete's call in the listing, which keeps 100 finished deletes,
and for any other call among the last 64. With default options, 150 deletes and a controller killed between storing "applied" and answering, 50 deletes ran again
and took points that had been written anew.

**Options.**

| Option | Verdict |
| --- | --- |
| Longer lists | The settings go to every node at every change, and any length is a guess |
| One object in the store for each call | A second write that cannot be atomic with the settings |
| Prune the list of ids by the gateway's floor, but store no floor | It needs no new format. But a delete waits for its batch while a later change is stored at once, and a write in doubt runs its change again. Either can meet a list that has just been pruned |
| One entry for each gateway's name, replaced by its next process | A dead process's last delete can be stored after its successor's first change, and would replace that entry |
| **A floor and the numbers above it, for each gateway process** | Chosen |

Only the last was built. A gateway numbers its changes of settings, and each call carries the lowest number that was unanswered when it was made. `StoredCalls` keeps these
in the same version as the change. Drains and moves have no number, so one that runs for ten minutes does not hold the floor down. An idle gateway's entry is about 20 bytes.
Nothing says that a process has ended for good, so the 256 that made a change most recently are kept.

**A client's id.** No floor exists for `request_id`, so the latest 4,096 are kept, as 64-bit hashes of the id, the selectors and the bounds: at most 40 KB of settings. Hashing the
selectors too means that an id which is reused by mistake still deletes. The alternative, a silent 204 that erases nothing, is the worse error. A delete with an id skips `Rivals`,
the guess by a connection's silence. `Rivals` stays for stock clients, whose delayed copy cannot be told from a new request.

**Late copies after a takeover.** `Rivals` looked for an earlier controller's deletes in the listing, and dated them by that controller's wall clock. So a late copy passed if its repeat had been purged or had left
the listing, or if that clock was behind, and a late shorter period always passed. That search is gone. A new controller takes its own claim for a rival of every delete and shorter period. The cost is one 503 on a
connection that has been idle since before the takeover. Three cases in `LateChangesTest` failed before.

**What cannot be fixed.** A proxy that holds a delete without an id, and sends it later on a new connection, delivers the same bytes at the same time as a client that means to delete again
(`proxy_delays_delete_without_id`).

**Before the finalize** the old lists are all there is, since a controller of 0.6.0 may take over.

**Tests.** The simulator's crossed chores send 130 deletes, lose the answers, and kill the controller once they are applied (`DeleteBurst`). The planted bug
`repeat-sought-in-listing` is the old behaviour. `LateChangesTest` has the same for other settings, and for ids.
