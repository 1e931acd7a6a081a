# Open: `known_held_region_stops_writes`

No fix has been tried. [Its script](../testing/known-bugs/scripts/known_held_region_stops_writes.py) shows it, and the finder's note follows.

- Kind: one region stops all shuffled writes
- Promise: P8, M10, B9
- Trigger: region 0's leaders are killed as they open it (5 kills) until it is held for 2 minutes; then shuffled writes, with --write-buffer 16MiB.
- Expected: writes go on, since the log has room.
- Got: the first writes are logged as documented. At a quarter of the buffer (141 requests in the first run) every request gets 503 "region 0 is over its share of memory", with the other three regions active. Holds last up to an hour.
- Runs: showed in 2 of 2; the control held in 1 of 1. Commit 835166c9.
- Cause: Region (line 233) applies nothing while held, and the unapplied writes are charged to the node's memory.
- A fix would have to: keep no memory for what a held region has logged: it can be replayed from the log.
- Same mistake elsewhere: not looked for.

Admitted in the journal or the manual, and shown on real processes by an independent test. Run again apart from its finder, at 835166c9: it showed in 1 of 1, and its control held in 1 of 1. It takes about 75 s.
