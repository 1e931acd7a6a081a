# A reload ended a local cluster that was starting

Found by an independent test of the fix for [reload_kills_starting_node](reload_kills_starting_node.md), which missed it.

**How it showed.** SIGHUP while `skerry up --tokens-file` started its nodes ended it, with exit code 0.

**Cause.** `up` caught the signal only once it was ready.

**Fix.** It catches it before it starts a node, and passes it on once all are ready.

**Test.** `DeploymentTest.aReloadDoesNotEndALocalClusterThatIsStarting`.

**Left.** Until `up` has read its options the signal ends it, as it must if its terminal closes and it has nothing to reload. No node runs by then.
