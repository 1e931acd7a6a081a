# A controller that was elected inside a cut zone was never replaced

Found by an independent test of [the fix](cut_zone_takes_every_region.md).

**How it showed.** A zone had lost its links to the other zones' gateways and storage nodes. Then the active controller died, and that zone's won the election. It took every region, and the sound zones failed 85 of 85 writes. One run that was meant as a control ended so too, and its logs were not kept. 0.9.0 was not run, and has no such takeover at all.

**Cause.** A standby counted only nodes that had joined the present controller, and these never could.

**Fix.** A node that has joined any controller counts, once it has been without the present one for 5 s. The script's sound zones then fail none of 100 writes.

**Cost.** A new controller that most storage nodes cannot join within 5 s is replaced, unless most machines lack CPU.

**Left.** Nodes that were started during the cut have joined no controller, and do not count.

**Test.** `TakeoverTest.soDoesOneThatWasElectedDuringItsCut`.
