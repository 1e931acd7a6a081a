# A paused gateway refused a token that was under its limit

Found by an independent test of limits in 0.7.0.

**How it showed.** After a pause of 15 s, a gateway refused for 20 s a token that used nine tenths of its rate.

**Cause.** The other gateways' reports were charged when they were read. Fifteen seconds of them came at once, after the bucket had stood empty.

**Fix.** A report carries its time. It is charged less what would have leaked of it between then and the last moment at which the bucket was empty. The first half second of age earns nothing.
Under a flood the bucket is never empty, so a wrong clock earns nothing either.

| Not chosen | Why |
| --- | --- |
| Cap the debt at the sender's own level | Three gateways that each take a large write at once would each see only one of them |
| Credit each report for all of its age | Gateways that hear each other 100 ms late would each allow the whole limit |

**Tests.** In `LimiterTest`, `reportsThatWaitedOutAPauseAreNoDebt` and `aLateReportOfALargeWriteLeavesWhatIsStillOwed` failed without the fix. `aSlowClockElsewhereDoesNotRaiseTheLimitOfABusyToken` guards the other side.

**Cost.** A new last field in the report. A woken gateway may allow one more second's burst. Reports from 0.7.0 are charged in full, and so are those from a clock that is ahead by more than the pause.
