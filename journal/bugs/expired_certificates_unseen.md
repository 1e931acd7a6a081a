# Certificates expired unseen, and renewing them stopped writes

Found by an independent test.

**How it showed.** Open connections outlived the certificates, so nothing showed. Storage nodes that were then renewed, in the order of an upgrade, could not dial the controller. Neither the problems nor the log named a certificate.

**Cause.** Nothing looked at a certificate's dates, and a refused handshake was logged without its cause.

**Fix** (83a64a7f). Each heartbeat says when the node's certificate expires. The controller lists a problem from six hours before, with the order in which to renew: controllers before storage nodes. A metric and `SkerryCertificateExpires` warn a week ahead. The log gives a handshake's innermost cause. An expired certificate is still refused, as it must be.

**Test.** `CertificatesTest`, seen to fail without the fix, and a case in `ExampleAlertsTest`.

**Cost.** A new last field in the heartbeat. Nodes of 0.5.0 do not send it, and are not listed. Users must take the new deploy/alerts.yml, and shorten its week if their certificates last less.

**Considered and dropped.** Listing the problem a week ahead, which would stand for ever with short-lived certificates.

**Left.** The expiry of the root authority is not watched.
