# An expression that only the new engine takes stopped a node that was rolled back

Found by an independent test of [the new engine](regex_kills_storage_nodes.md), f3d2cc9d, which brought it. No release has it.

**How it showed.** Before `upgrade --finalize`, a delete or rule with `\p{Adlam}+` or `(?i)[^a-東]` was stored. Back on 0.5.0, a storage node answered no read, of any metric.
With the rule, a gateway gave late writes 500 and refused to remove it.

**Cause.** The stored record had not changed, so nothing tied it to a format level. But the language inside it had grown, and 0.5.0 throws when it compiles a stored condition
that it would have refused. The engine's tests checked only that all old expressions are still taken.

**Fix** (62808065). Below format level 3, a gateway asks `EarlierRegexes` about each expression of a new delete or rule, and answers 409 with the reason if the older releases could not compile it.
All three routes pass that one check. Queries and the removal of a rule store no expression, and are not held back. Before it refuses, the gateway reads the level from the store,
so the request works straight after `--finalize`.

`EarlierRegexes` is the guard of 0.4.0 and 0.5.0, which is the same in both, and then RE2/J itself. The guard [misses some ranges](regex_fold_spins_forever.md) on which RE2/J never
returns, so the new parser reports those, and they are held back too.

**What we turned down.** A list of the new syntax in our own parser. The old guard also miscounts: it takes `\x{1000}` for a thousand repetitions, so 25 of those are too large for it.
A list would have missed that, and a wider rule would refuse what works on 0.5.0.

**Tests.** `UnfinalizedRemovalTest`, on a real cluster, failed without the fix. `EarlierRegexesTest` has each kind of expression. Once, we ran 138,959 random expressions that the new engine takes:
20,498 were held back, and 0.5.0's own jar agreed on every one that it was given. It was not given those held back for their folding, since it may hang on them.

**Cost.** RE2/J ships again, for this check alone. It and `EarlierRegexes` can go when no release below level 3 can be upgraded from. The new syntax in deletes and rules waits for `--finalize`.

**Left.** A node that is rolled back matches with its own engine, and so with that engine's mistakes. A delete's dry run is not refused, since it stores nothing.
