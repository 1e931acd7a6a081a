# A region whose leaders died over 5 s after its replay was never held

Found by an independent test, with SIGKILL in place of a crash at a flush. The region went from node to node for good.

**Cause.** A leader that lived for 5 s cleared the region's record.

**Fix** (66e2c319). `LateDeaths` keeps a second, slower count: deaths in a row, each within 10 minutes of the last. Four made a suspect, and [now more in a small cluster](spaced_kills_hold_harmless_region.md), if they were not all on one node and no other region of the dying node
has as many. Its trials then last twice the longest time between those deaths.

**Not chosen.** A longer proof for every region. Three hard restarts of a small cluster would then hold most of its regions for minutes.

**Test.** `QuarantineTest.aRegionThatKillsLongAfterItsReplayIsHeldTooUntilItStops`, seen to fail without the fix. `oneMachineThatDiesOverAndOverHasNothingHeld` guards the other side.

**Cost.** Kills cannot be told from crashes. A region that alone happens to be on so many nodes that are killed in a row is unreadable for a second or two, and for up to 20 minutes is neither balanced nor followed.
If its node is killed again in that time, it is held as a killer is.

**Left.** Among two nodes no late killer is held. A killer that takes over 10 minutes is not held. One that moves together with another region is [parted from it](late_killer_hides_behind_neighbour.md). A new controller starts the count again, and gives a hold that it takes over a trial of 5 s.
