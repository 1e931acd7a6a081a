# A label that was named as the replica's passed the limit on new series

**Found by** an independent test of tokens. 0.9.0 has it.

**How it showed.** A token with one new series an hour imported 40,000 lines with `"replica_label":"request"`. All were stored as copies of one series, and queries of that metric timed out for everyone.

**Cause.** A series is counted without its replica's mark, so that an HA pair counts once. Nothing bounded the marks. The cluster's own replica label allows the same.

**Fix.** Each gateway lets a limited token bring 1,024 new replicas an hour, and remembers them for a day or two. A copy of any further replica is asked about under its whole key, and so counts as a new series. No message changes.

**Weighed, and not built.** Counting every copy would refuse a pair's series at the limit whenever a replica is renamed. An admin token for other labels would leave the cluster's own label open.

**Cost.** An independent check found that this [refused large fleets' known series](known_replicas_refused_after_gateway_restart.md), so fleets now get 16,384. A token with no limit can still store any number of copies.

**Test.** `SeriesLimitTest.aLabelWithEndlessValuesIsNoReplicas`.
