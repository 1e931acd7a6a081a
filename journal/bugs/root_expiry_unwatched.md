# An authority's expiry went unwatched

Found by an independent test of deployments of 0.7.0.

**How it showed.** With an hour left on the authority and 90 days on the nodes' certificates, nothing was listed, and the gauge gave the 90 days.

**Cause.** `OwnCertificate` looked only at the chain that a node sends, which has no root.

**Fix.** f10d314e includes the authority in `--tls-ca` that issued the chain. Of two with that name the later counts, and an unrelated one does not.

**Test.** `OwnCertificateTest.itsOwnAuthorityCountsTowardItsExpiry`.
