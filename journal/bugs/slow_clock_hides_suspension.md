# A new storage node's slow clock hid a gateway's suspension

**Found by** a review of changed tests, which saw that `SuspensionTest` lacked the case. It was not shown on real processes.

**How it showed.** The witnesses were silent, and the new node's wall clock was behind, or it told none, as in 0.7.0. A write from before the suspension was not held back.

**Cause.** [Any wall clock that was not ahead](move_stalls_gateway_cut_from_log.md) vouched for the gateway.

**Fixed in 0.9.0.** The fix below came too late for 0.8.0, and was [tested and merged](../woken-storage-nodes.md) afterwards.

**Fix.** It must be within 3 s of the gateway's, either way.

**Test.** Both cases of `SuspensionTest.norIfTheyAreSlowAndTheNewNodeIsBehindOrTellsNoClock` failed without the fix, in `assertNeitherIsStored`.

**Cost.** The stall of `skewed_move_stalls_cut_gateway` now also comes with a node that is behind, or of 0.7.0.

**Left.** A clock that is behind by the length of the suspension, to within 3 s, still hides it while the witnesses are silent.
