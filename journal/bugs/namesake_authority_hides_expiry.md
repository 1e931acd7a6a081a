# An authority's namesake hid its expiry

Found by an independent test of the fix for [root_expiry_unwatched](root_expiry_unwatched.md), which missed it.

**How it showed.** With a successor of the same name in `--tls-ca`, the gauge gave 90 days where two were left.

**Cause.** The authority was chosen by its name.

**Fix.** It is chosen by whether its key signed the chain.

**Test.** `OwnCertificateTest.itsOwnAuthorityCountsTowardItsExpiry`.
