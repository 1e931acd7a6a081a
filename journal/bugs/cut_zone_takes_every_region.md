# A controller in a cut zone moved every region into it

Found by an independent test of the core, after an earlier one had seen it once.

**How it showed.** The active controller's zone lost its links to the other zones' gateways and storage nodes, but not to their log nodes and controllers. It failed every region over into itself, and the two sound zones failed every request.

**Cause.** A standby that heard the active controller never asked whether the other nodes did.

**Fix.** Heartbeats already say whether a node is served. A standby claims if most storage nodes, or most gateways, have joined that controller and been without it for 5 s. It must itself hear most of both ([now only most storage nodes](retired_gateways_block_takeover.md)), so two controllers cannot take turns. It does not while most machines lack CPU.

**A wrong guess.** The first version also counted nodes that had yet to join. A gateway that restarted while the store was silent then set off a needless takeover, which `StoreAccessTest` caught.

**Left.** Regions still fail over into the cut zone for the first seconds, and then out again.

**Test.** `TakeoverTest.aControllerThatIsCutFromOneRoleGivesWayOnce`.

An independent check found two takeovers that never came: [after an election during the cut](controller_elected_in_cut_zone_stays.md), and [with retired gateways](retired_gateways_block_takeover.md). It saw no controllers take turns.
