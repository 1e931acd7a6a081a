# A staggered restart lost the placement

Found by an independent test of the controller in 0.7.0.

**How it showed.** Storage nodes came back 6 s apart, and the first was given every region. With `--balance off` it kept them.

**Cause.** The controller stops waiting for them after a lull of 3 s, and forgot where their regions had been.

**Fix.** When it stops waiting, the missing nodes become their regions' homes, as after a SIGTERM. The regions are served meanwhile, and move back when the nodes return.

**Test.** `FailoverTest.regionsGoBackToNodesThatReturnLateFromARestartOfEverything`, which failed before the fix.

**Not chosen.** A longer wait would keep regions unserved whenever a machine does not come back.

**Cost.** Such a region moves twice. Homes are in memory, so a change of controller in between leaves the rest to the balancer.
