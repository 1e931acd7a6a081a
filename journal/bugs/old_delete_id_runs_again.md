# A delete's id was forgotten within a minute

Found by an independent test of deletes in 0.7.0.

**How it showed.** A batch job made 4,096 deletes with ids in 42 s, and was run again. Its first delete ran a second time, and took a point that had been written since.

**Cause.** `StoredCalls` dropped ids by their count alone.

**Fix.** d3b0d3e7 keeps each id for seven days, and refuses a new one while 65,536 are that young. The latest 4,096 stay whatever the clock says, so a wrong clock leaves what 0.7.0 gave.
The ids' hours are stored from format level 5. Until then none expires, so the fix works as soon as the controllers are upgraded.

**Test.** `RequestIdsTest`. It fails if ids are dropped by count.

**Cost.** At the limit the settings grow by about 0.8 MB, which the controller stores with each change. It no longer sends the calls to other nodes, which never read them.

**Not taken.** These were argued, not built. An object for each id would keep them for good, at two store calls for each delete within the settings' one writer. The audit is kept for good too, but a restored cluster's audit need not match what its data has applied.
