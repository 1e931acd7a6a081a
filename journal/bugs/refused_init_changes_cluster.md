# An `init` that was refused changed the cluster

Found by an independent test of the operator's tools.

**How it showed.** A new cluster's `init`, given the store of a running one, said "already holds a cluster" and exited with 2. It had by then stored its
`--lookback`, `--replica-label` and `--retention`, and the running cluster took them up.

**Cause.** `init` and `up` compared the log nodes only after `loadOrFormat`, which writes those settings.

**Fix** (f211cf15). Each hands its check to `loadOrFormat`, which runs it before any write.

**Test.** `CommandFilesTest.aRefusedInitOrUpChangesNoSetting`, which fails without the fix.

**Cost.** None.

**Left as it is.** An `init` or `up` that is accepted still applies those three flags to an existing cluster.
