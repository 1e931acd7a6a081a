# A wrong certificate stopped all writes some restarts later

Found by an independent test of the operator's tools.

**How it showed.** A log node whose certificate named another host was ready and came to lead. Once the storage nodes had restarted, none could dial it, and the listed problem blamed the store.

**Cause.** Only the end that dials checks a certificate, and a starting node dials everyone itself.

**Fix** (83a64a7f). Before it makes itself known, a node does a handshake with itself in memory, for its advertised host. That is the very check that its peers make, of host, dates, key and authority. If it fails, the node exits with code 2 and the reason.

**Test.** `DeploymentTest.aNodeWhoseCertificateNamesAnotherHostDoesNotStart`, seen to fail without the fix, and `OwnCertificateTest` for each kind of fault.

**Cost.** A node that ran with such a certificate no longer starts. `--tls-ca` must hold the authority of the node's own certificate too.

**What it left.** A node cannot tell that its peers trust another authority than it does. They log the reason when they refuse it, but no problem was listed until [a later fix](new_authority_stops_writes.md).
