# Open: lookbacks that are set at once pass their limit

Found by an independent test of 0.9.0 on real processes.

**Trigger.** Plain, with about eight lookbacks that each select by two patterns.

**How it showed.** Ten lookbacks that are set at once all get 200; in turn, four are refused. Removing a wider lookback above such rules also gets 200. Either way `sum(load_kw)`, and so each rule with an instant selector, then gets 400 for "over 128 kinds".

**Cause.** Only `LookbackApi.additions` checks, against the gateway's copy of the settings. `removal` checks nothing, nor does the controller as it stores `Configure` and `Unset`.

**Not yet tried.** Check removals too, and make each change conditional on the rules that were checked.

**Test.** The script of this name, which is expected to fail.
