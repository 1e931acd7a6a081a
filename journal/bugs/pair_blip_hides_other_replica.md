Superseded by [one rule that goes by timestamps](../ha-pairs-by-timestamps.md).

# A gauge's blip hid two minutes of the other replica

**Found by** an independent test of 0b6a381d, which brought it. The clocks agreed. An alarm was 1 in the first replica's last scrape before an outage, and 110 s later it still read 1, though the second sent 0 throughout.

**Cause.** `ReplicaChoice.isSkewed` took a level copy for a counter whose clock was ahead, and the blip for a rise that it had yet to see.

**Fix** (b64c668e). The rule is gone. That opened [pair_skew_fakes_reset](pair_skew_fakes_reset.md) again, until the rule came back for functions of counters alone.

**Tests.** `PairReadsTest.aBlipAtAChangeOfReplicaHidesNoneOfTheOthersSamples` and the seeded comparison with `PairModel` failed without the fix. The script holds with and without its control.

**Cost.** Skew of over two intervals fakes a reset again. A read keeps four samples beside its range, where it kept 132.

**What is left.** The older rule for skew of up to two intervals is a guess too. It can pass over two samples of a gauge at a change of replica, if the value falls across the change and the
filling replica makes that up within two scrapes, or has no later sample. It stays, since without it a clock that is seconds off fakes a reset. It is the model's one excuse, and the manual states it.
