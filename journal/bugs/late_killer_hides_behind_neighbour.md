# A region that killed its leaders late hid behind one that failed over with it

**Found by.** `QuarantineTest`, whose case of four nodes with followers changed its result with any change of the controller's timing. 6 of 24 seeds went over its limit of 15 deaths.

**Cause.** [`LateDeaths`](late_killer_region_never_held.md) blames only a region that alone was there for all the deaths. Regions with the same follower fail over together, so two of them tied for as long as chance kept them together.

**Fix** (37edf742). Regions that tie, and were at each of the cluster's latest deaths, fail over to different nodes. The next death tells them apart.

**Test.** `QuarantineTest.aLateKillerCannotHideBehindARegionThatFailsOverWithIt`. Three of its eight seeds failed without the fix. The limit is the one that the older case has.

**Cost.** Such a region may fail over to a node that is not its follower, and then replays its log. In a store outage it [once waited for the store](tied_region_passes_over_follower.md).

**Not chosen.** Parting every tie. Where many nodes die, every region has a long streak, and more harmless ones would be held.
