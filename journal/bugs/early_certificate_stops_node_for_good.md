# A clock that was wrong at boot stopped a node for good

Found by an independent test of the manual, by reading.

**How it showed.** A certificate that was not yet valid made the node exit with 2, after which systemd does not restart it.

**Cause.** Every refusal of the certificate counted as a mistake in the settings.

**Fix.** That one counts as an obstacle that may pass.

**Test.** `OwnCertificateTest.oneThatIsNotYetValidIsWorthARestart`.
