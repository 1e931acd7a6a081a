# A woken storage node logged an abandoned write over a new gateway's correction

**Found by** the author of [the fix before](suspended_storage_undoes_correction.md), which left it.

**How it showed.** A write got 504 while its storage node's clocks stood still. A gateway that had started meanwhile sent a correction, which got 204. The old write was logged after it, in three runs of three.

**Cause.** A gateway can tell a node only of the time that it missed since that gateway's first reading of its clock.

**Fixed in 0.9.0.** The fix below came too late for 0.8.0, and was [tested and merged](../woken-storage-nodes.md) afterwards.

**Fix.** A frame names its sender's first and latest readings. Once a gateway has written, the node refuses frames whose latest reading is older than that gateway's first. A part that is still wanted is sent again. The node gives every gateway a reading when it meets a new one.

**Test.** `SuspendedStorageTest.soDoesOneFromAGatewayThatFirstHearsTheNodeAfterItWoke` failed without the fix, at "the abandoned write is late". With the fix the script held in five runs, but in each the abandoned write was logged before the correction. So the refusal itself was not seen on real processes.

**Cost.** Two numbers in each frame. When a gateway starts, other gateways' frames that are under way may be sent again after 20 ms. One that cannot hear the node can then not write to it.

**Left.** The abandoned write can still be logged after its 504, if it comes before the correction. By reading, a first reply that was made just before the suspension, and delivered after it, defeats the fix.
