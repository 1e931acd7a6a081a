# A gateway that restarted in a store outage renewed every limit on new series

**Found by** an independent test of store outages. 0.9.0 brought it, with starts without the store.

**How it showed.** A token had used its 100 new series. Each restart of one gateway let 100 more in, though another gateway ran and knew the count.

**Cause.** A gateway found both the other gateways and the stored count only in the store. The controller's list of gateways has no addresses.

**Fix.** While any token has such a limit, gateways report to each other at least every second. One that has not listed the store greets whoever reports to it. For its first 5 s, new series wait until it has the count from a peer or the store.

**Cost.** One small message a second between any two gateways. A lone gateway that restarts in an outage still begins at zero.

**Test.** `SeriesLimitTest.aGatewayThatFindsNoOtherInTheStoreStillLearnsTheCount`.

An independent check sent eight kinds of known series under a limit of 10, among them two spellings, revisions and 200,000 fields at once. All 2,592 writes got 204, through failovers, unreadable files and a gateway's restart in an outage.
