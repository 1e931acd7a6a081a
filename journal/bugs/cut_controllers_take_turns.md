# Two controllers that were cut from each other took turns

**Found by** an independent test on real processes, after it had been suspected. With only the link between two controllers cut, the active one changed about every 10 s, and each turn forgot which nodes are slow.

**Cause.** A standby judged the active controller only by what it heard itself. A deposed one waited longer, but then took the same silence for death.

**Fix** (ebc77534). A heartbeat says whether the node hears its controller. A standby that has never heard the owner of the present epoch probes the other nodes, and holds back while all that answer are served by that owner.
If one of them has missed the owner for over 2 s, it claims as before, so the controller that all nodes hear ends up active. The claim and its fence are unchanged.
A controller that makes way for a standby now lets it join first, since only one that has joined takes silence for an invitation.

**Not built.** The active controller could write a pulse to its stream. That needs no new field, but would write for as long as any standby is dead, and from the reserve of full log disks.

**Tests.** `FailoverTest.twoControllersThatAreCutFromEachOtherSettleAndStillTakeOverFromADeadOne` and `ofTwoControllersThatAreCutFromEachOtherTheOneThatAllNodesHearStays` failed without the fix. The script holds with and without its control, and also when the link refuses connections.

**Cost.** Heartbeats have one more field. Nodes of 0.5.0 lack it, so the turns go on while any runs. The first takeover still happens, since a death must not wait for hearsay.
If the active controller dies during the cut, the takeover takes about 5 s. A deposed controller waits 3 s for a successor that refuses connections before it was ever heard.
An active controller that is cut from its only standby and also loses the object store [stays active](cut_controller_without_store_stays_active.md) until either is mended.
