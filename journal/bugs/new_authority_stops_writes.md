# A new certificate authority stopped writes, with no cause shown

Found by an independent test of TLS. A renewed self-signed certificate was rolled out in the runbook's order. Each renewed node was ready, and from the first storage node until the gateways' turn writes got 503, with no problem listed.

**Cause.** Nodes that are yet to be restarted trust only the old authority. The manual did not say that trust must be rolled out first, and only the log of the end that dials showed the refusal.

**Fix** (8ee975a2). The manual gives the two rolling restarts. A node's heartbeat names a certificate that it has refused in the last 10 s, and the controller lists that as a problem with its remedy.
No node can make another trust it, so the writes still stop if the first restart is left out.

**Not chosen.** Making the renewed node unready when a peer refuses it. That refusal comes before the cluster secret is proved, so anyone could send it.

**Test.** `DeploymentTest.aCertificateThatOtherNodesDoNotTrustIsListedAsAProblem`. **Cost.** One field in heartbeats.
