# One replica's failed scrape reset an alert in Prometheus

**Found by** an independent test of clients. The rule was evaluated by remote read.

**Cause.** Only PromQL's own instants waited for the other replica before a stale marker took effect.

**Fix** (8c93e8bd). A remote read waits too.

**Test.** `ReplicaChoiceTest.aRemoteReadGetsAMarkerOnlyOnceTheOtherReplicaIsOverdue`.
