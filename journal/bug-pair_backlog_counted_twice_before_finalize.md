# A backlog before the finalize counted twice beside what 0.5.0 had stored

**Found by** an independent test of [7de4e273](bug-pair_counted_twice_in_upgrade.md). 0.5.0 stored a. After the upgrade, and before `--finalize`, b sent its backlog. 20 scrapes counted as 39, with 19 resets. The manual's own advice led there.

**Cause.** Unclaimed points hid no claimed one, since they [may be the same replica's other scrapes](bug-pair_counted_twice_by_old_gateway.md). By reading, it was so before claims too, when nothing of that stretch was hidden.

**Fix** (1becb845), for senders with a steady interval. `Beats` looks at three or more samples of each kind. Two senders keep the same interval, with a shift. One sender's scrapes, dealt out among gateways, are a whole interval from each other, or half of one if they go to each in turn.
Unclaimed points hide a claimed one only where the intervals agree to within 5% and the shift is under 45%.

**Tests.** In `PairReadsTest`, `aBacklogShowsOnlyInTheGapsOfWhatTheLastReleaseStored` failed without it. So did `whatWasStoredWithNoMarkGoesOnAsTheSameSeries`, once it again had the overlap that 7de4e273 took out of it.
`aLoneReplicaLosesNothingAmongOldAndNewGateways` guards the other side, with 25,000 scrapes at even and uneven times. The script holds with and without its control.

**What is left.** Replicas that scrape 45% to 55% of an interval apart, which is a tenth of targets if the shift is random, or at uneven times, still count twice there. No read can tell those from one sender.
The manual now says to start the stopped replica after the finalize.

**Cost.** One sender that writes a series twice an interval, always once through an old gateway and once through a new one, looks just like a pair. Half of those samples are now hidden, where all showed. That was judged far rarer than a pair's backlog.
