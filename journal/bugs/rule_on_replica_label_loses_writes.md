# A rule on the replica label let points in that expired at once

**Found by.** An independent test of deletes, rules and read routes, on real processes at d00ab12f. 0.5.0 has it too.

**How it showed.** With a default of one hour and the rule `{replica=~"a|b"}` for 30 days, a replica's point of yesterday got 204 and never showed.

**Cause.** The parser judged expiry while the key still had the replica label. `Replicas.mark` took it off afterwards, so storage nodes applied the default.

**Fix.** Two parts.
- 89d7b6e5 refuses a new rule on the replica label, and a replica label that a rule names, over HTTP and on `init` and `up`. What is set already can be set again or removed.
- 3a692c21 has `ClusterExpiry` judge the key without the label, except in an import, which keeps it. So such a point gets 400 where 0.5.0 stored both settings, or two operators set them at once.

**Test.** Both tests of `ReplicaLabelRulesTest`. Each fails without its part.

**Cost.** With a replica label, the key of a late point is copied, which was not measured. Points on time are not touched. Old or imported series that still have the label can get no new rule by it.
