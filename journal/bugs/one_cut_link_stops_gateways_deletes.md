# One cut link stopped a gateway's deletes

Found by an independent test of 0.9.0 on real processes.

**How it showed.** With its link to the active controller cut, a gateway answered deletes, splits and moves with 503, and said that no controller ran.

**Cause.** Its calls had only that link.

**Fix.** After 3 s without the active controller, a gateway sends its calls to the standbys too, and they pass them on (`CallRelay`). There is no new message, and a standby of 0.9.0 ignores them. The controller [asks how long no other gateway has changed anything](../order-of-changes.md). Calls through one standby may be those of several gateways, so each counts as another's.

**Left.** Without a standby the calls still fail, and the error now names this cause too. `/admin/problems` there still says that no controller is active.

**Test.** `RollCallTest.aStandbyPassesOnTheCallsOfAGatewayThatIsCutFromTheActiveController`, and the script of this name.
