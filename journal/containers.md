# Reloads, containers and the chart

**Reloading.** Tokens and certificates are one value, read with the checks of a start and swapped whole. Files are not watched: a watcher could read a key without its certificate, or half a tokens file.
The secret is not reloaded, since nodes accept only one.

**Keys.** cert-manager writes PKCS #1 by default, which Netty reads only with Bouncy Castle. That adds 9 MB to 49 MB of libraries, and no code. Ed25519 keys then load, but the handshake finds no use for them, so the error names RSA and ECDSA.

**Heaps.** A node touches its whole heap at start, so a smaller container would kill it without a word. Shrinking only the heap would trade that for running out under load, so default buffers shrink by the same share.
Sizes that the operator changed stay as they are. This has unit tests, and was not run under a real limit.

**Zones.** A StatefulSet for each zone knows its zone, but Kubernetes updates them all at once, which stops a quorum of log nodes unless a further operator orders them.
So each role is one StatefulSet, and an init container asks the API server for its machine's zone. `init` runs before zones are known, and the controller spreads the replicas afterwards.

**Checked.** No container engine was available, so the image was not built. `testing/system-tests/chart-check` ran with Kubernetes 1.34 and Helm 4.2 under the restricted pod security level.
While all 11 pods restarted, 637 of 637 writes were acknowledged and stored.
