# Open: one cut link stops a gateway's deletes

Found by an independent test of 0.9.0 on real processes.

**Trigger.** One fault (the single link between a gateway and the active controller is cut).

**How it showed.** From 25 s after the cut and on, deletes (and splits and moves) there get 503 after 10 s, while it stays ready. The text says that no controller runs or topic 0 has lost its quorum; both are false, and another gateway serves the same request. Writes and reads go on.

**Cause.** `ControlLink.sendToActive` has only the direct link, standbys relay nothing, and `GatewayNode.ready` ignores the controller.

**Not yet tried.** Let a standby pass calls on. At least say that this gateway cannot reach the controller.

**Test.** The script of this name, which is expected to fail.
