# A forced recovery replays entries that were never committed

**Suspected, not fixed.** It was found by reading, and then tried on real processes.

A cut-off log leader logged eight writes and died, and the other two flushed a correction. The topic was forced from the first, and answered with `unflushed --replay`. Seven uncommitted entries were replayed over the later manifest.
No wrong value showed in four variants. In the one whose log was read, that was only because skipped entries had named the series, so it proves nothing.

**Tried.** `HighWaterMark.advance` skipped the entries if a later epoch's manifest had inherited no more than their sequence. That broke two cases of `BaselineTest`: across two histories, `--replay` dropped committed entries.
