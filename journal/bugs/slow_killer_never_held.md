# Between two nodes, a region that killed its leaders late was never held

**Found by** an independent test of 0.7.0. Twelve leaders in a row were killed 7 s after they got the region.

**Cause.** With one other node, every region follows every death. The odds were computed with a logarithm to base 1, so no number of deaths sufficed.

**Fix** (4a149f95). There, seven deaths make suspects of the regions that were at all of them. Once the dead node is back, half of those move to it, so each further death halves them. In one run the region was held after eight.

**Not chosen.** Holding all suspects and trying them by halves. Harmless ones would wait for trials that last up to 20 minutes.

**Cost.** If two nodes are killed in turn that often, each within 10 minutes of the last, regions move. At first [a harmless one was then held](two_nodes_hold_harmless_region.md), for ever longer. This fix was kept, since one more death tells that case from a real killer.

**Test.** The cases with two nodes in `QuarantineTest.aRegionThatKillsLongAfterItsReplayIsHeldTooUntilItStops`.
