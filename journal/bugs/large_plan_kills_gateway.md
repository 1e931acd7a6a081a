# A short query with a huge plan ended its gateway

**Found by.** An independent test of reads, on real processes.

**How it showed.** `time()` 18 times in a subquery of 950,400 steps, or 2,500 selectors beside a long `extra_filters[]`, made a message of over 128 MiB. The gateway exited with 70.

**Cause.** The limits counted the query's text. Its plan has 8 bytes for each step of each `time()`, and a copy of the filters for each selector.

**Fix.** ce53adea. The planner sends at most 600,000 such values, and leaves further stages to the gateway, whose memory is budgeted. A task over 8 MiB gets 422.
`Scope` works the size out before it copies anything, for `match[]` too, and its own bound of 16 MiB is gone. The coded task is charged to the query.

**Test.** `LimitsTest.scalarsThatAreTooLargeToSendAreAppliedOnTheGateway`, `ClusterReadTest.aTaskOverTheLimitIsRefusedBeforeItIsSent` and `ScopeTest`. Each fails without the fix.

**Cost.** A query past 600,000 values needs the gateway's memory for every step of every series. Over more than a few dozen series it gets 422, and only once that much has
arrived: after 22 s on links of 100 Mbit/s.

**Not chosen.** Sending `time()` as a grid. An older node would skip the new field and answer wrongly, so it would wait for the upgrade to be finalized, and `hour()` or
`time() % 60` would still need tables.
