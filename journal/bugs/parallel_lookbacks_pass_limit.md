# Lookbacks that were set at once passed their limit

Found by an independent test of 0.9.0 on real processes.

**Trigger.** Plain, with about eight lookbacks that each select by two patterns.

**How it showed.** Ten lookbacks that are set at once all get 200; in turn, four are refused. Removing a wider lookback above such rules also gets 200. Either way `sum(load_kw)`, and so each rule with an instant selector, then gets 400 for "over 128 kinds".

**Cause.** Only a gateway checked, only additions, and against its own copy of the settings.

**Fix.** The controller makes the same check as it stores any setting, and answers 409. That also covers a change of the replica label, on which the kinds depend. Settings that are past the limit already may still be changed, so that they can be mended.

**Not chosen.** Changes that name the version which they were checked against. Ten at once would each have to try up to ten times.

**Cost.** A request with several selectors is still stored one by one, so it can stop partway with that 409.

**Test.** `QueryApiTest.noChangeOfLookbacksLeavesTooManyKindsForAQuery`.
