# A forecast in a settled file failed rules after a failover in an outage

**Found by** an independent test of store outages. With followers, `count(meter_kw)` got 503 for want of a volume, since yesterday's file held a forecast for today.

**Cause.** Only provisional files counted as recent, so followers, moves' targets and `PeerCopies` fetched no settled file, nor any volume.

**Fix.** All three go by one list, `FileStore.readForLast`: the files that reach into the range, and the volumes that describe them. Provisional files come first, then volumes, then settled files, within the same 128 MiB for a region.
So a move can fetch more before it claims. A settled file past that bound is not fetched, and a rule that needs it still fails in an outage. A read still fetches only provisional files whole.

**Test.** `IndexerTest.aFollowerHasAForecastsSettledFileAndVolumeBeforeTheStoreGoes`.
