# A controller with a storage node's id stranded that node's regions

**Found by.** An independent test of the operator's tools, on real processes at 835166c9.

**How it showed.** A controller was started for some seconds with the id `s1`. It took over and stored its role in the record of `s1`. From then on the storage node was ignored, its regions had no leader, and no command helped.

**Cause.** A start looked for a twin only in its own role, while the controller knows nodes by id alone. The example settings invited the mistake.

**Fix.** 95767d2e refuses an id that another role has had. Where an earlier release let two roles start under one id, either may go on while the other does not answer, except a controller. With dd17a8f8, a controller that takes over treats a controller's record that has regions as a storage node's, so that they fail over and the node is heard again.

**Test.** `FailoverTest.mendsARecordThatAControllerWithAStorageNodesIdHasOverwritten`, which fails without the fix, and `IdentityTest.theIdOfAnotherRoleIsRefused`, which was not run without it.

**Cost.** Three more listings at each start. A controller whose id another role has had needs a new id.

**What failed, and what is left.** An overwritten record of a log node, a gateway or a storage node with no region is not mended, since nothing in the state proves its role: that node needs a new id. Two roles that start under a new id at the same moment can both pass.
